# N761. While a slow database caught up, some fresh updates waited for the whole backlog

**How it showed.** A PostgreSQL whose trigger takes 10 ms a row came back to a backlog of 15,000. Of 52 fresh updates of other entities, 11 arrived only at the end of the catch-up. With 45,000, that took 122 s.

**Who found it.** Found by an independent tester of the core, after a breach of P13 in the check of the promises.

**Cause.** A courier looks at its line only when it has a place for a batch. If four batches of the backlog took longer than `shelve_millis`, a fresh update joined the backlog unseen, and only the sweep in key order found it.
The same happened while a database that was back took long over its first probe.

**Fix.** The courier notes the entities that are shelved unseen, and reads them before the sweep goes on. It forgets them if the database proves to be down or is paused.

Such an update still waits for what is in hand, which is usually 3,000 entries. In the case that was 6 s at most, and 10 s with three shards, 20 ms a row and a backlog of 40,000.
To bound its memory, a courier notes 2,000 entities, and takes them up while it has under 5,000 in hand. Beyond that, as when fresh updates alone are more than the database can take, the sweep finds the rest.

[N920](N920-fresh-updates-wait-behind-a-burst.md) has since let it overtake what is in hand, too.

**Test.** `SlowCatchUpTest`, the mutant `shelved-updates-wait-for-the-sweep`, and the case N761.
