# D22. A delivery changed a value's meaning

**How it showed.** The number 2 became `'1'` in an `ENUM('0','1','2','3')`, and a time without an offset became another moment by the zone of the node that led.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A bound number is an `ENUM`'s position, and PostgreSQL's driver gives each session the node's own zone.

**Fix.** For mapped columns it came with the [column types](../column-types.md): an `ENUM` gets text, and a value that does not read back is rejected. For statements, defaults and triggers, PostgreSQL's sessions now take the zone that is set for the account or the database, or else the server's `log_timezone`.
Nodes whose own zone differs from that will mean other moments by such times than before. In a department's own statement a number is still bound as a number, and the guide says how to cast it.

**Test.** `ExactValuesTest`, `WholeEffectTest.aStatementMeansTheSameMomentWhateverTheNodesTimeZone` and `aTimeZoneThatIsSetForTheDatabaseCounts`, and the case D22.

An independent check showed that a department's own statement still gives an `ENUM` a number's position. That is [N122](N122-statement-gives-an-enum-a-number.md). Binding every number as text was considered and not tried, since it would change what a `BIT` column or `JSON_OBJECT` gets.
