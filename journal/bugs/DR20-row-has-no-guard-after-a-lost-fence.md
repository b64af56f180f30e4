# DR20. A row had no guard after a lost fence

**How it showed.** A fence was repaired while an event was first in the queue. The next part overwrote a correction that came after the repair.

**Who found it.** A review of the design predicted it, and an independent tester showed it on real processes.

**Cause.** A repair that brings only a token noted the digest as unknown, and nothing is compared with that.

**Fix.** Such a repair notes the row as it finds it, unless it knows the part that the row should hold.

**Cost.** None. A change from before that repair is not noticed if no part is known.

**Test.** `ChangedRowTest`, in `aRepairThatBringsOnlyATokenLeavesTheRowGuarded`, and the case DR20.
