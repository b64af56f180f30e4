# UI2. Busy entities hid a stuck one

**How it showed.** It was seen once in a browser, with stand-in databases.

**Who found it.** An independent check of the console.

**Cause.** The ten with the most updates outweighed three waiters.

**Fix.** Entities that save nothing come first.

**Cost.** None was measured.

**Test.** `ConsoleTest.aStuckEntityComesBeforeBusyOnesAndALookUpCanSpoilTheVerdict`.
