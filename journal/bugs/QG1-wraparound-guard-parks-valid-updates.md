# QG1. A guard against wraparound parked valid updates

**How it showed.** PostgreSQL stopped handing out multixacts, and all 50 valid updates stayed parked after it was mended.

**Who found it.** An independent check of the connectors against the habits of real servers.

**Cause.** Every class of error that was not known as an outage counted as a rejection.

**Fix.** Only the classes about data reject, and those that a department's `RAISE` makes up. Of class 54, only a limit that a value has passed does, which the server's source file tells. A sequence or an `AUTO_INCREMENT` at its end is an outage too. An error of data that is not known now makes its update fail and be tried again, which is slower than a rejection.

**Test.** `PassingErrorsTest`, and the case QG1.
