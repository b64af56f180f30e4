# Listing, deleting, and a port for probes

**Problem.** In a trial, patients could be listed only with SQL, deleting one took a program, and Kubernetes' probes could not show the certificate that `/readyz` demands.

**Listing** scans the records in the order of their keys' hashes, as verify does. An index by key would make a prefix cheap, and would cost every new entity a sorted write on three nodes. Nothing was measured, since no update's way changes. A node runs two scans at most, each of 5,000 records or 8 MiB.

A cursor that named the last key looked at would show a limited caller keys that it may not list. So a scan that runs out of room ends between two hashes, and names no key.

The first version listed only the adopted rows of a database that was importing, and called that complete. It now answers `BUSY`.

**`DELETE`** is a lock and a commit by the node that gets the request. As a kind of patch it would save a round trip, but rights, backlogs and imports would each have needed a rule for a write that names no database. It is no erasure: logs, backups, the history and the rows of earlier events keep their values.

**The health port** is a second server, which has no other route that could be exposed by mistake. It gives no reason with a 503, since that names shards and disks.
