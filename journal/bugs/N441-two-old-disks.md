# N441. Two old disks at once lose updates

**How it showed.** Two nodes saved an update while the third was down, and both came back on copies from before it.
The shard went on by itself, and a read gave the older version with no alarm. That breaks P1, P7 and P8.

**Who found it.** Found by its developer, by testing an assumption of the guarantees.

**Cause.** No disk has the update any more, and none shows that it ever had.

**Fix.** A node whose machine kept running notices the copy by [its note](../evidence-outside-the-disks.md). After a reboot, [the databases' marks](../marks.md) show it. The shard waits either way, and heals if a newer disk returns.
The argument below overlooked that a database can speak for a whole shard in one row, and that any one database is enough.

**What was believed before.** No rule can keep the update, and none can notice the loss and still start by itself after a power cut. Let C be down, and copy the disks of A and B at one moment.
In one history the power fails at that moment. In the other, A and B save an update, stop, and come back on the copies. All three nodes start with the same disks in both, and so do the same.
A database is no witness to rely on: it may be down, or not have got the update yet, and waiting for it would break promise 5.

[The model](../../lab/models/README.md) shows both sides. `lab/models/check one_old_disk_at_most` breaks safety with two old disks. The one rule against that was tried there: wait for an operator whenever two replicas have restarted.
With it, the scene `fixed` is safe with two old disks, in 360,023 states. To see that, give `kept_disks_go_on` the number 15 in `rules.pml`: `lab/models/check one_old_disk_at_most` then finds no story.
It was not built, since `lab/models/check kept_disks_go_on` shows its price. Every power cut, and every start of a stopped cluster, would need the override, which gives up the promises. The update would be lost all the same.

What can be done is to keep the databases from going wrong in silence. Such an entity's next update is parked as `DATABASE_AHEAD`, with an alarm, and `database verify` lists them all at once.
An update that draws the lost token again [raises the alarm too](N440-lost-token-is-drawn-again.md), except in [N442](N442-lost-token-meets-a-statement.md).

A tester proposed an earlier alarm: after a start, ask each database that answers whether it is ahead. That is no fix. The update stays lost, reads go on while the question is open, and a database that is down or never got the update says nothing.
The cheap form is not exact either. A database's highest token belongs to any of the shards, so it says nothing of this one's, and other entities soon pass the lost token.
The exact form compares every entity, which is what `database verify` does, and it would read every table after every power cut. So it was not built. Run `verify` if disks may have gone back.

**Test.** The cases N441, Z4 and A4, `MarkReadingsTest`, and `LostDisksTest.oldDisksWaitForAnOverrideAndThenNoDatabaseDropsAnUpdateInSilence`. Mutant: `marks-not-read`.
