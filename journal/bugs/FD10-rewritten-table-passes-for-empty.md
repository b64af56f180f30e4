# FD10. A rewritten table passed for empty

**How it showed.** A read that waited behind an `ALTER TABLE` gave 404, and an import ended after 0 of 30,000 rows.

**Who found it.** An independent check of the connectors.

**Cause.** PostgreSQL took the snapshot before the lock on the table, and shows a rewritten table as empty to an older snapshot. MariaDB does the like for a table that is filled and renamed into place.

**Fix.** On PostgreSQL, each read ends by comparing every table that it has locked with the catalogue of its snapshot, and begins again if one is newer. Locking first was ruled out there, since the tables of a department's `read` are not known. MariaDB takes its snapshot only at the first row, so there a query that finds nothing takes the locks first.

**Cost.** One more round trip for each read, and on PostgreSQL another for a department's `read` or `keys`. Their time was not measured.

**Test.** `ReplacedTableTest`, `OutdatedSnapshotTest`, and the case FD10.
