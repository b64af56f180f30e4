# FD9. A procedure in another schema hid a key

**How it showed.** A valid history was parked for good after an outage or a pause. A MariaDB procedure wrote a table of its own schema.

**Who found it.** An independent check of the connectors.

**Cause.** Names in a routine were looked up in the connection's schema.

**Fix.** They are looked up in the routine's schema, and on PostgreSQL in every schema. An unknown name falls under [the rule that doubt keeps the order](../order-unless-shown.md).

**Cost.** Such a database is now ordered, and so is written through one connection.

**Test.** `OrderNeededTest`, and the case FD9.
