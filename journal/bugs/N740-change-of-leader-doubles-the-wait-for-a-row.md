# N740. A read waited 3.7 s for an importing database that was away

**How it showed.** `lab/promises/check/run --seed 142` at `9a03e9d` broke P12 and P68 once, in the plan `import`. A read that allowed unknown parts began as PostgreSQL froze, and took 3.73 s. The promise is 2 s, and the check allows 3. Its answer was right.

**Who found it.** The independent check of the promises.

**Cause.** The record shows it. A node that had been restarted got its shard back about 1.7 s into the freeze. The three calls that had begun with the freeze all ended together, 2 s after that.
The old leader had sent them on with `NOT_LEADER`, and the new one began their wait anew. The case takes 3.6 s with a hand-over, and 2.0 s without.

**Fix.** `NOT_LEADER` now says how long each database has kept the entity waiting. The node that relays the request, or the Java client, puts that into the next copy, and the next leader waits only for the rest.
That holds however the reign ends, be it by a hand-over, a split or a new list of databases. The time without a leader comes on top.

To count from the request's arrival would have been simpler. But after a slow election, a healthy database's part would then be unknown. So:

- The wait is kept for each database, and counts only while that database owes the row or is known to be away. A wait for a lock or the log does not count, nor does a stall of the leader.
- The new leader asks for itself, and waits 250 ms at least.

**What remains.** A leader that dies or freezes sends no refusal, so its callers wait for the failover and then up to 2 s. They cannot tell whether the database or the leader kept them waiting, and a guess could make a healthy database's part unknown.

**Test.** `RowWaitsTest`, one test each in `CopiesTest` and `UnknownPartTest`, the five mutants `row-wait-*`, and `lab/cases/run N740`. The check's limit is unchanged.
