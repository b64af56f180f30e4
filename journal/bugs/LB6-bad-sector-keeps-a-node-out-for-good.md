# LB6. A bad sector kept a node out for good

**How it showed.** One sector of a snapshot could not be read. The node exited at every start with `Input/output error`, although both peers were sound. Btrfs and ZFS report a flipped bit in the same way.

**Cause.** Only a failed checksum counted as damage.

**Fix.** A read that fails twice, while the disk's probe passes after each try, is damage (`BadSectors`). [The journal](../damage-in-one-replica.md) says what that means for each kind of file.

**Test.** `EngineTest.aSnapshotThatCannotBeReadIsRebuilt`, the tests of bad sectors in `NodeDiskTest`, and the case LB6.
