# N541. The Java client mixed two clusters with one id

**How it showed.** By reading, and then in a test. A node of another cluster with the same `cluster_id` stood at a member's address, and the client sent it requests. It would have believed that cluster's records, and had updates saved there.

**Who found it.** An independent check, by reading.

**Cause.** Since [G7](G7-two-foundings-one-id.md) the nodes tell two foundings apart, but the client compared only the id that an operator chooses.

**Fix.** The client keeps the founding id of the first charter that it gets, and uses no node that gives another. The cost is that an application must connect anew after its cluster was founded anew under the same id, as it always had to
after a founding under another. The error says so. Clusters that were founded before format 5 have no founding id, so two of those still pass for one.

**Test.** `RoutingTest.nodeOfAnotherClusterWithTheSameIdIsNeverUsed`.
