# SB5. An import misses children if one table pads the patient's number

**How it showed.** On MariaDB the parent's key was the text `000042` and the child's the number 42. The import gave the patient no allergies, and `check` and `verify` passed.

**Who found it.** An independent check of the clients and connectors.

**Cause.** `ChildTable` finds a child's parent by asking for the child's spelling, and drops the row if there is none. Nothing compares the kinds of the two columns.

**Fix.** A `parent_column` is refused unless it and the `key_column` both hold numbers, or neither does. Following MariaDB's join was rejected: no index finds a number under all its spellings, and the parents `42` and `042` would share their children.

**Cost.** Such a mapping is refused even where no key is padded. So the case's control, which had such tables, now gives both the same type.

**Test.** `ChildRowsTest`, and the case SB5.
