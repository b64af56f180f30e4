# Repairs that hold only for the row that was read

**The problem.** `resync` and `reconcile` read a row, and wrote it later whatever it held by then. The fence shows no write of the department's.
`RepairBesideWritersTest` makes one such write before each message to the database. Before this change, 11 of its 16 runs failed.

**The decision.** Every repair's write carries the token and a SHA-256 of the value that was read. The target compares them in the write's transaction, after the fence has passed it, so a repeat still counts as done.
`reconcile` also tells the node which row it printed, and the node makes no write for another.

| option | why not |
| --- | --- |
| Compare the digest that the row guard keeps | Stores and a department's own statements have none, and its hashes are short |
| Send the value itself | It doubles the size of a write |
| Let the command send the hash straight to the database | The node reads the row again for each step, and lists losses by that reading |

**Own statements lock nothing.** The first version read again in the write's transaction, and `SeenRowTest` failed on both servers: `read` missed an open transaction, and `restore` waited for it and then overwrote it.
A `FOR UPDATE` cannot be added to any query. So such a transaction is `REPEATABLE READ` on PostgreSQL, where the write then fails and is judged again, and `SERIALIZABLE` on MariaDB, where plain reads then lock.
Those locks cover the gaps between rows, so four shards that filled an empty table deadlocked until some writes failed. A node now sends such batches in turn, and a resync offers a failed write again.
A decision's note keeps the hash too, since its courier may deliver it before the command does.

**What is left.**

- On PostgreSQL, a `restore` that is an upsert still follows a deletion that it waited for. That brings a row back, and replaces no value.
- Own statements had no digest, so a row that was corrected after it went back looked like any row from the backup. Asking for `--replace-changed` there would have made it part of every resync.
  [OP14](bugs/OP14-resync-overwrites-a-corrected-row-behind-own-statements.md) gave them one.
