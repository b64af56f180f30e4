# SB1. A patch's result showed an unknown part as absent

**How it showed.** A patch asked with `only` for a patient's allergies, whose database was importing and down. The result had no such part, and nothing else. A hidden part looked the same.

**Who found it.** An independent check of the clients and connectors.

**Cause.** The clients dropped `unknown_parts` and `only` from a patch's answer, which had never claimed to hold all parts.

**Fix.** In all three clients, looking at a part that the patch has asked for, and that the answer does not vouch for, throws as it does in a record. The patch itself is saved, so the call does not fail. It costs nothing.

**Test.** `UnknownPartTest`, the tests of outcomes in Python and TypeScript, and the case SB1.
