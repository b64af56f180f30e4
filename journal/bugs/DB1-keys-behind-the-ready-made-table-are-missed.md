# DB1. Keys behind the ready-made table were missed

**How it showed.** A valid history was parked for good after an outage or a pause. A trigger copied each part into a table with unique beds.

**Who found it.** An independent tester, on real processes.

**Cause.** The ready-made table was not searched for triggers.

**Fix.** It is searched like any other, by [the rule that doubt keeps the order](../order-unless-shown.md). That alone left the case failing, since a node trusted a search from before the trigger for ten seconds. So a batch of several writes that follows a quiet second searches again.

**Cost.** Such a database is now ordered, and so is written through one connection. A search takes a few queries for each table.

**Test.** `OrderNeededTest`, and the case DB1.
