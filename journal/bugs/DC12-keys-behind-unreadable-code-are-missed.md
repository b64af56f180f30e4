# DC12. Keys behind unreadable code were missed

**How it showed.** A valid history was parked for good after an outage or a pause. The key lay behind dynamic SQL, or behind a MariaDB trigger that the account may not read.

**Who found it.** An independent check of the manual's caveats.

**Cause.** What could not be read counted as writing nothing.

**Fix.** It falls under [the rule that doubt keeps the order](../order-unless-shown.md).

**Cost.** Such a database is now ordered, and so is written through one connection. That includes a harmless trigger which the account may not read, until `independent_entities` is set.

**Test.** `OrderNeededTest`, and the case DC12.
