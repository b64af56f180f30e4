# DC14. The repair of a lost fence books a charge twice

**How it showed.** The answer to a commit was lost, and then the fence. The manual's four steps exited 0, and the charge ran again with no alarm.

**Who found it.** An independent check of the manual's caveats.

**Cause.** Only the fence knew of that commit. The repair put back the last confirmed token, and so the update counted as not having arrived.

**The fix.** `create-tables` and `resync --only-fence-lost` first log that the fence went back. An update that was queued then, and that may have been committed, is parked as [undecided](../undecided-updates.md). Those whose offers failed before their commit go on by themselves.

**Cost.** An operator decides for each such update. After a change of leader that includes all that the last one left queued.

**Test.** The cases DC14 and JW5. Also `WholeFenceTest` and `EarlierOffersTest`.
