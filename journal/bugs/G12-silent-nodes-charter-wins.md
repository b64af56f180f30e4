# G12, G3. A silent node's charter and shards won over what was done after an override

**How it showed.** A database that was added after an override got the id of one that only the silent node knew. That node returned with a higher version, and the update went to the wrong database.
If the silent node knew of a split, its return took the child's keys out of service.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Terms and tokens leapt at an override, but the charter's version and its ids did not.

**Fix.** A leader of the placement group whose term has leapt first commits a charter in which the version, the version of the list of databases, and the next ids of databases and shards all leap (`Leaps`).
The version goes to the wall clock's milliseconds, if that is higher, so that the later of two overrides wins. Once each listed shard serves just its range, the charter notes that every other shard up to the skipped ids is forgotten.
A node that holds one stops with exit code 70, and its next start moves the folder to `shard-N.forgotten-…`. Nothing is deleted.

The charter gains three fields, and during an upgrade it leaps only from format 4 on, and forgets shards only from format 5 on. Every shard begins one more reign. If the silent node returns before the placement group has a leader again, its charter still wins,
but nothing can have been changed by then, and [the repair by hand](../../docs/recovery.md#two-disks-are-lost) keeps the parent's updates.

`LostPlacementTest` demanded the very same charter after an override, version included, which is this bug. It now compares all but the fields that leap.

**Test.** `LeapsTest`, `LostPlacementTest.theChartersOfASilentNodeLoseToThoseAfterAnOverrideAndShareNoIdWithThem`, `OverriddenSplitTest.aChildThatTheCharterHasForgottenIsSetAside`. Mutant: `charter-does-not-leap`. Cases: `lab/cases/run G12 G3`.

An independent check saw the test of the forgotten child fail without the fix. After an override it added a database, split a shard, added a node and restarted all, and every record was kept under the leapt ids.
It also let the silent node return just as the others went on: 9 of 40 keys were out of service, which was [N142](N142-silent-node-returns-during-an-override.md). Removing the child's folder from the nodes and overriding again brought them back, with every update that was acknowledged after the override.
