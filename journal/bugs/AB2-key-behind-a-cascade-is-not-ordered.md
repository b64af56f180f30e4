# AB2. A key behind a cascade tied nothing

**How it showed.** Closing a ward deleted its beds by a cascade, and stays referred to beds. After a pause the ward closed first, and 15 of 30 patients stayed parked.

**Who found it.** An independent check of the connectors.

**Cause.** A table that only a cascade changes passed for one that no update writes.

**Fix.** A read of such a table is a doubt, and so is a foreign key between it and a written table. The exception is a column to which every cascade carries the entity's own key. If the account cannot see a key's parent, it is a doubt whenever the department's SQL changes rows of a table other than the key's own. These are doubts and not found keys, since the catalogue's reading does not tell a cascade of deletions from one of updates.

**What is left.** A key between two tables that only cascades change is passed over, since it would order most mapped tables that have children and grandchildren. So is a hidden parent to which only the mapped table cascades. On MariaDB, the keys of a table that only a cascade changes are not seen from their parent, since asking for them opens every table of the server.

**Cost.** The search also reads the catalogue for the parents of written tables. No time was measured.

**Test.** `OrderNeededTest.whatACascadeChangesCountsAsWritten`, and the case AB2.
