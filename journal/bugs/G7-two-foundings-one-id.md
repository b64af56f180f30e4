# G7. Two clusters with one id mixed their logs

**How it showed.** `init` was run again on empty folders under the same `cluster_id`, and one real disk came back. Raft took both logs for one. Records vanished, and the healthy nodes stopped.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Only the cluster's id told two foundings apart, and an operator chooses that.

**Fix.** `init` draws a random `founding_id`. It is in the charter, and so in each folder's stamp, and in the names of the replication groups. Nodes take no charter or map from another founding, and a node refuses
to start on a folder when most of its peers belong to another. It is part of format 5. Clusters that were founded earlier have none, and keep their groups' names.

**Test.** `StartChecksTest.aFolderOfAnEarlierFoundingUnderTheSameIdIsRefused`, and the case.

An independent check read the change, and found no fault. Two runs of `init` at once now draw different ids, so the first node refuses the later one, which succeeds when it is run again.
