# SB4. A restore drops fields of children whose key is spelled otherwise

**How it showed.** A pulse in the backup had a remark that no column holds. After the restore it was gone, and nothing was listed as lost.

**Who found it.** An independent check of the clients and connectors.

**Cause.** `RowOverlay` merges children by the text of their keys, so the saved element counts as deleted, and the row as new.

**Fix.** That of [SB3](SB3-adoption-skips-children-whose-key-is-a-time.md).

**Test.** `ChildRowsTest`, and the case SB4.
