# UI7. A phone cut a version off

**How it showed.** It was seen once in a browser, with stand-in databases.

**Who found it.** An independent check of the console.

**Cause.** The table scrolled, with no sign of it.

**Fix.** A narrow screen gets one figure on each line.

**Cost.** None was measured.

**Test.** `ConsoleTest.aKeyWithDotsIsLookedUpAndItsFiguresFitAPhone`.
