# LA4. A plain resync booked an undecided charge again

**How it showed.** A node died while a charge committed, and the fence table alone was put back. The charge was parked as undecided. A plain `resync`, which one alarm advised, booked it a second time, and listed another as lost that was there.

**Who found it.** It was a known rest of [undecided updates](../undecided-updates.md), and a review of the known issues showed it on real processes.

**Cause.** A resync without options counted as the operator's word that the data had gone back with the fence.

**Fix.** That word is now the option `--data-went-back`. A resync without it or `--only-fence-lost` frees nothing. It refuses to begin while undecided updates are parked under the alarm. Otherwise it logs the doubt in every shard before it repairs the tokens that show it, so a paused database's repeats are parked when they are offered.

**What was dropped.** Demanding one of the two options of every resync. Most resyncs meet no update that may be a repeat, and every script for those would have broken.

**Cost.** After a true restore and a change of leader, a plain resync leaves the queued events undecided, even those that were queued in a pause. The cases JW5b and XB4 now give the option.

**What remains.** A plain resync that meets no undecided update lists what the fence lacks as lost, even if only the fence went back. A fence that lacks nothing but unconfirmed updates [cannot be noticed](../undecided-updates.md#what-it-cannot-see).

**Test.** `EarlierOffersTest`, and the cases LA4 and LA6.
