# X15. A patient's value showed in status

**How it showed.** Status showed `syntax error in tsvector: "canary4711: positive"`. A procedure that splices a value into SQL did the same, on both servers.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Such errors count as outages, and an outage's first line was shown unless a trigger had raised it.

**Fix.** A bad `tsvector` is a rejection. On PostgreSQL an outage's words are shown only if its SQLSTATE is about the server, or it points into the statement's own text. One from within a function shows only its SQLSTATE, and any other is cut at its first quote.
On MariaDB a procedure's error of class 42 shows only its number, and its other outages are cut at their first quote. The cost is that an operator must look in the server's log, or call the procedure by hand, for the rest.

**Test.** `WholeEffectTest.anOutageQuotesNoValue`, and the case X15.

An independent check read this fix and ran its test, and found no fault.
