# SB3. Adopting a column skips children whose key is spelled otherwise

**How it showed.** Pulses were keyed by a time that the application writes with milliseconds and a `Z`. `--adopt-columns` exited 0 and took no value, and each such patient's next update was parked.

**Who found it.** An independent check of the clients and connectors.

**Cause.** Delivery matches children's keys by their meaning, in `ChildList.identityOf`. `MappedList.elementsOf` matches them by their text, and `AdoptedColumns` passes over an element without a match.

**It is open.** One identity should serve both: when a row is read for a part, the target spells each child's key as the part has it. No fix has been tried yet.

**Test.** The case SB3 is expected to fail.
