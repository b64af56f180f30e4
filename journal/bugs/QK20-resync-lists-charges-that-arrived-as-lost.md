# QK20. A resync listed charges that had arrived as lost

**How it showed.** Only the fence went back. After a resync without an option, three booked charges were listed as surely lost, and a wait said `lost`. Whoever entered them again would have booked them twice.

**Who found it.** A review of the known issues, which then showed it on real processes.

**Cause.** A lower token was taken for proof that the data had gone back too.

**Fix.** A loss is certain only if the operator gives `--data-went-back`, or the row itself is older or missing. Otherwise it is listed as `unsure`, the database is told so too, and a wait says `timed_out`. While the updates are kept, such a resync [is refused](QK1-resync-loses-charges-that-are-still-kept.md).

**What is left.** Before any repair, a wait still says `lost` whenever the fence has a lower token, although only the fence may have gone back.

**Cost.** After a real restore, a resync without the option lists lost events as `unsure`.

**Test.** `ResyncPlanTest.aLossIsCertainOnlyIfTheOperatorOrTheRowSaysThatTheDataWentBack`, and the case QK20.
