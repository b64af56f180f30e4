# TC6. After receipts are lost, a key runs its patch again

**How it showed.** A charge with an idempotency key was delivered after the last backup. After the restore, the same request booked it a second time. TC11 shows the same after an override and a take-over.

**Who found it.** An independent check of the operator's tools, following a caveat of the manual.

**Cause.** The receipt went with the disks. A token or a write id shows its age, and a key does not.

**What was tried.** Replay noted each row that was adopted because it was ahead of the log. For `idempotency_key_millis`, a key without a receipt was then *unknown* if its patch named that entity and database. A test of the core passed, and the cases were not run with it.

It was not kept. After a take-over every row is ahead, so no patch with a new key would be saved for a day, in programs that follow the manual. The case BK6 demands that such a patch is saved.

**Why no rule in the nodes can do better.** Take two histories that differ only in the key of the lost charge: K in one, and L in the other. The backup is the same in both, and so is the database, which is never told a key. A request with K must be saved in the second and must not be in the first, and the cluster cannot tell them apart.

Doubting only the entities whose lost updates had some key fails too, since the lost charge of BK6 has one.

**Fix.** A keyed update carries a hash of its entity and key through the log and the queue, and the database keeps it in the update's transaction. Replay notes each entity whose row is adopted from a lost past, for the lifetime of a key. A keyed patch of such an entity that has no receipt first asks the database (`LostReceipts`). It runs only if the database has kept keys for long enough, and lacks this one.

**Options that were dropped.**

- A new table. An account that follows the manual on MariaDB has rights on single tables, so it could not make one. The hashes are in the stamp's table instead. That account cannot delete there either, so they form a hash table whose expired slots are overwritten (`KeySlots`).
- Bringing the keys back when a row is adopted. A busy entity can have millions, and a slot has no room for its entity. It has none for the version either, so the repeat is unknown, and not saved.
- The code `TOO_OLD`. The Java client takes that for a refusal if the call has lost no copy, which would invite a new key. The answer is `OUTCOME_UNKNOWN`, which every earlier client understands. Its flag `stays_unknown` spares the Java client and the relay further copies.

**Cost.** A batch with a key has two more statements, in a round trip that it shares with others, and one more round trip for each level on which a slot is taken. Other batches have none. The time was not measured. The first patches of the HTTP libraries have keys too.
The table gains a row for each key until expired slots are met. Its first level has a million slots, further ones fill only with what overflows, and all have 2^30.
For one to two days, keyed patches of the entities that lost receipts need their database. The HTTP libraries and earlier Java clients report the unknown outcome only at their deadlines. A fence that had tokens before it kept keys doubts all keys of such entities until it has kept them for a day.

**What remains.** A fence that is first stamped in the middle of an upgrade claims to have every key, although none is sent before format 8. Write ids rest on [the wall clocks](RS1-write-id-runs-again-after-an-override.md).

**Test.** `RestoredTest`, `KeySlotsTest` and `StoreMarksTest`. The cases TC6, TC11 and BK6 are unchanged.
