# DC20. A catch-up starved live updates beside a unique key

**How it showed.** A fresh update without a bed had not arrived after 30 s, behind a backlog of 6,000.

**Who found it.** An independent review of the manual's caveats.

**Cause.** One tying key put all updates of the database into one line.

**Fix.** Live updates that change no column of such a key [go out of turn](../no-overtaking.md).

**Cost.** Their rows are read once more while the order is behind.

**Test.** `CommitOrderTest.anUpdateThatIsTiedToNothingPassesASlowBacklog`, `PrecedenceTest`, and the case DC20.

**Measured.** The case then passed five times in a row on a busy machine, with a longest wait of 1.6 s.
