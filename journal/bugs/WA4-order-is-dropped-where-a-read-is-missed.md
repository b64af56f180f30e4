# WA4. The order was dropped where a read was missed

**How it showed.** After a pause, up to 24 of 30 charges found no price, and were never booked.

**Who found it.** An independent check of the connectors.

**Cause.** One pattern read a list of sources, and stopped at a function, a subquery, `ONLY` or `STRAIGHT_JOIN`. Any function of the key passed for the key.

**Fix.** The list is divided at its commas and brackets. A query demands the entity's key only if it takes that whole.

**Cost.** A department that reads a table which it also writes, by a piece of the key, is now ordered unless it declares `independent_entities`.

**Test.** `OrderNeededTest`, and the case WA4.
