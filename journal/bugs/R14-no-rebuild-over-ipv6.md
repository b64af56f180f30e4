# R14. With an IPv6 replication address, no snapshot could be fetched

**How it showed.** A node that had been down until the log moved on never caught up.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** JRaft splits the address of a snapshot at each colon.

**Fix.** The receiver hides the colons of the host from JRaft, and `PeerClient` puts them back when it picks the wire. Nothing changes between nodes, and it costs nothing.

**Test.** `PeerClientTest.aSnapshotAtAnIpv6AddressIsFetchedOverTheLeadersWire`. `lab/cases/run R14` says `gone`: the node catches up.

An independent check saw the test fail without the fix, and found no fault by reading.
