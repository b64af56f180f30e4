# D10. An import changed times and nulls

**How it showed.** After an increment of another field, `08:00:00.012` had become `.120`, a time in a daylight-saving gap had moved an hour, and JSON's `null` had become SQL's.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Values were read through the driver's own conversions.

**Fix.** It came with the [column types](../column-types.md), which also say what it cost: the server renders each column, and a type that cannot be kept exactly is refused.

**Test.** `ColumnTypesTest`, whose samples include these values, and the case D10.
