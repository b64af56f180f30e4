# SB5. An import misses children if one table pads the patient's number

**How it showed.** On MariaDB the parent's key was the text `000042` and the child's the number 42. The import gave the patient no allergies, and `check` and `verify` passed.

**Who found it.** An independent check of the clients and connectors.

**Cause.** `ChildTable` finds a child's parent by asking for the child's spelling, and drops the row if there is none. Nothing compares the kinds of the two columns.

**It is open.** The nodes should refuse a `parent_column` of another kind than the `key_column`, and call a parent unfit whose read returns a child of nobody. No fix has been tried yet.

**Test.** The case SB5 is expected to fail.
