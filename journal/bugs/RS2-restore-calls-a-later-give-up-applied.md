# RS2. A restored cluster called an order applied that was given up after the backup

**How it showed.** An order was queued in a backup, then rejected and given up, and a part followed it. After the restore its wait said `applied`.

**Who found it.** It was a known rest of DR2.

**Cause.** The fence forgets a give-up with the entity's next part, and the fence of own statements never knew of it.

**Fix.** A give-up leaves a trace among [the hashes of keys](TC6-restore-runs-a-newer-key-again.md), for ten years. The answer to a repeat whose token the database has says whether there is one.

**Cost.** A batch with such repeats takes one more round trip, which happens after a change of leader. Give-ups by earlier versions have no trace. For updates that `reconcile --value` passes over, see [KY2](KY2-restore-calls-a-passed-over-update-applied.md).

**Test.** `KeySlotsTest.aGiveUpIsStillToldAfterALaterPart`, and the case RS2.
