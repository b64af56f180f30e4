# N772. `database check` missed a sequence that the account may not use

**How it showed.** A mapped table in PostgreSQL had an unmapped `serial` column, and the account had no right on its sequence. `add` and `check` exited 0, and the database was down from its first insert. Nothing was lost.

**Who found it.** An independent tester of the connectors, on real processes.

**Cause.** The check tests rights with `EXPLAIN`, which does not look at sequences.

**Fix.** It asks the catalogue for the sequences that the defaults of unmapped columns draw from, and reports each that the account may not use. It still runs no department's statement or trigger, and so does not see which sequences those need.

**Test.** `MappingTest.aSequenceThatAnInsertNeedsMustBeUsable`, the mutant `forbidden-sequence-passes`, and the case N772.
