# JH6. One barred leader may stop an ordered database

**Who suspected it.** A review of the journal. An ordered database waits for every shard, also for one whose leader alone cannot reach it.

**Not reproduced.** One leader of three was barred on the default engine, once, and all updates arrived within 45 s. The case A8 keeps testing that on both engines. Marks that each take over 2 s were not tried.
That the database waits while a shard has no leader is meant, since [nothing may overtake](../no-overtaking.md) that shard's updates.
