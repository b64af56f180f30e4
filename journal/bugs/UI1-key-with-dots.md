# UI1. A key with two dots could not be looked up

**How it showed.** It was seen once in a browser, with stand-in databases.

**Who found it.** An independent check of the console.

**Cause.** Armeria refuses `..` in a query.

**Fix.** It is told to allow that.

**Cost.** None was measured.

**Test.** `ConsoleTest.aKeyWithDotsIsLookedUpAndItsFiguresFitAPhone`.
