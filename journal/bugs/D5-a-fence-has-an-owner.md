# D5=G6, D4 and D7. A fence had no owner

**How it showed.** After a second `init`, or with two databases on one fence table under two addresses, an update met its own token in the fence and counted as delivered. After `database set --user`
PostgreSQL got an empty fence in another schema, and updates ran twice. No alarm was raised.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Nothing said whose tokens a fence held.

**Fix.** Each fence is stamped with the founding's and the database's id: a real database's in a table beside it (`StampTable`), a stand-in store's in its files. Every transaction checks it.
`OwnedTarget` alone decides who may stamp what. Another's fence is an outage with an alarm, and a problem for `check`. `database take-over` takes one on purpose, but only where no queued update could be mistaken
for an old one. A cluster from before stamps takes its unstamped fences. D7 ends with [the first use](D18-first-use-of-the-fence.md), and an empty fence made by hand is refused too, if the stamp is gone as well.

It costs one more query in each transaction, and one more table, for which a new account needs rights. A fence that a lost cluster left behind now needs an operator. The stamp is read without a lock, so a transaction
of the old owner's that is under way during a take-over may still commit: stop the old owner first.

**Test.** `Ownership`, as `StampTableTest` on both servers and as `StoreOwnershipTest`. `DatabaseRecoveryTest` runs the take-over on real processes. Mutant: `store-ignores-stamp`.

An independent check upgraded a loaded cluster of commit cffc0f2 with both servers, and each got its 4,230 updates exactly once. It then took the stamp and some rows away, as an older backup would, and removed and
imported a database again, with no false outage. It found [N112](N112-check-passes-an-unusable-stamp.md). By reading, a cluster from before stamps still takes an empty fence that was made by hand,
and only its witnesses tell. A backup from before a take-over, or from before the database was added again, bears the earlier stamp, and is refused as another's.
Three remainders were then shown on real processes, and have been fixed: [N180](N180-hand-made-fence-repeats-an-update.md), [N181](N181-unstamped-fence-is-shared.md) and [N183](N183-old-owner-commits-after-take-over.md).
