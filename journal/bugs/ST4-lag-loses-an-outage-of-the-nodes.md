# ST4. The lag left out an outage of the nodes

**How it showed.** All nodes were down for 25 s, and the first leader afterwards crashed at once. An update of 52 s was then said to be 21 s old.

**Who found it.** An independent check under heavy load.

**Cause.** A follower took the sight of that leader for the end of the outage, though its reign had never begun, and so had never logged the outage.

**Fix.** A leader counts only if its term is that of the last reign that was replayed. Snapshots keep that term, so that a replica which starts from one need not go by wall clocks.

**Cost.** One field in a shard's image, which an older replica may lose. Without it, the next gap is taken from the wall clocks.

**Test.** `BoundsTest.andAnOutageAfterWhichALeaderDiedBeforeItsReignBegan`, and the case ST4.
