# DC30. A killed resync called a booked charge `lost`

**How it showed.** A resync was killed before it wrote, and the database was rolled forward. It had the charge, whose wait said `lost`.

**Who found it.** An independent review of the manual's caveats.

**Cause.** The note that precedes a repair's write counted as a fact.

**Fix.** The note is `unsure` until the write is answered, and its waits say `timed_out`. It cannot be dropped later, since the resync and the roll-forward leave the same token.

**Cost.** The loss stays listed, as `unsure`, until an operator accepts it.

**Test.** `FatesTest`, and the case DC30.
