# UI8. The verdict and its advice did not fit

**How it showed.** It was seen once in a browser, with stand-in databases.

**Who found it.** An independent check of the console.

**Cause.** The verdict ignored a look-up that found a database ahead. A paused database and a starting node got the advice for other states.

**Fix.** The open entity counts towards the verdict, and those states have their own advice.

**Cost.** None was measured.

**Test.** `ConsoleTest.aStuckEntityComesBeforeBusyOnesAndALookUpCanSpoilTheVerdict`.
