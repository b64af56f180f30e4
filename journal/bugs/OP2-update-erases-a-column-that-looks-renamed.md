# OP2. A new column passed for a renamed one

**How it showed.** `diabetic` was mapped in place of `smoker`. Queued updates erased it for the 20 of 40 patients whose two flags were equal.

**Who found it.** An independent check of the operator's tools.

**Cause.** A new column with the value of a column that had left the mapping was taken for that column.

**Fix.** `database set` notes in the list of databases which column had each field before, and only that column's hash counts. Dropping the guess alone would have parked a renaming's backlog, whose updates do not carry the parts that they replace. Asking whether the old column still exists would have been another guess, since it may have been dropped.

**Cost.** The list has the field `former_columns`. An older node drops it, so a renaming in mid-upgrade may park updates.

**Test.** `ChangedRowTest`, in `anotherColumnWithTheSameValueIsNoRenamedOne`, and the case OP2.
