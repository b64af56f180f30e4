# N142. A silent node that returned during an override took keys out of service

**How it showed.** The only node that knew of a split returned just as the others were overridden, and 9 of 40 keys were out of service until a repair by hand.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** Its charter still won until the survivors' had leapt ([G12](G12-silent-nodes-charter-wins.md)), and each group decided for itself whether to go on from its log or from theirs.

**Fix.** The charter leaps before any replica goes on, and the silent nodes are shut out until every shard has served as listed ([the override](../override.md)).
It costs availability: if a shard does not get that far, starting the silent node no longer ends the wait, and the command must be run again. Status says so.
So the command now refuses where it could not finish: while a group has lost two disks and has a silent voter. `LostDisksTest.twoLostDisksWaitForAnOverrideAndTokensThenLeap` failed until it did.
Every override now begins a new reign in every shard, which voids its grants.

**Test.** `ShutOutTest`, `OverridesTest`. Mutant: `silent-node-heard-in-mid-override`. Rule `silent_stay_out` of the model. Case: `lab/cases/run N142`.

An independent check killed a survivor as soon as it had stamped the override, and then started all three nodes. The shards stayed down, and status on each node said that an override was unfinished and what to run.
The second run brought back every key, although it called each node unchanged.
