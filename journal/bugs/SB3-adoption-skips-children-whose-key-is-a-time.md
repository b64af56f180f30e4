# SB3. Adopting a column skips children whose key is spelled otherwise

**How it showed.** Pulses were keyed by a time that the application writes with milliseconds and a `Z`. `--adopt-columns` exited 0 and took no value, and each such patient's next update was parked.

**Who found it.** An independent check of the clients and connectors.

**Cause.** Delivery matches children's keys by their meaning, in `ChildList.identityOf`. `MappedList.elementsOf` matches them by their text, and `AdoptedColumns` passes over an element without a match.

**Fix.** Only the target knows the key's type, so it spells each key of a row as the part has it (`Target.spelledAs`), by the identity that delivery uses. Adoption, a restore, a resync and `reconcile --keep row` all take the row in that spelling. A comparison sends it beside the row as it was read, since an operator's decision names that by its hash.
Guessing the type from the text was rejected. In a column of text, `7` and `007` are two children.

**Test.** `ChildRowsTest`, `AdoptedColumnsTest`, and the case SB3.
