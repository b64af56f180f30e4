# DB7. A hyphen in a table's name hid its keys

**How it showed.** A valid history was parked for good after an outage or a pause. The table lay in the schema `north-ward`.

**Who found it.** An independent tester, on real processes.

**Cause.** The name was printed into SQL and parsed back, and a table that was not found had no keys.

**Fix.** The mapping's names are used as they are, and a quoted name is one word. An unknown name falls under [the rule that doubt keeps the order](../order-unless-shown.md).

**Cost.** Such a database is now ordered, and so is written through one connection.

**Test.** `OrderNeededTest`, and the case DB7.
