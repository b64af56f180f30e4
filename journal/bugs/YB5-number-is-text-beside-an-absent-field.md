# YB5. A number was text beside an absent field

**How it showed.** Behind a `WITH`, 10.2 was not above 5.1 if an optional field was absent. A procedure with a form for numbers and one for text got 10.2 as text.

**Who found it.** An independent check of the connectors.

**Cause.** Parameters that meet behind a subquery can only be cast together, and a `NULL` was never among them. A procedure's argument was taken to have one type.

**Fix.** A `NULL` is cast along with a number that needs it, and a procedure's arguments are tried as well.

**Cost.** Up to 64 more questions to the server, once for each mix of types on each connection.

**Test.** `SilentChangesTest`, and the case YB5.
