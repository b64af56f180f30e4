# UI5. All was well although nobody could get a lock

**How it showed.** It was seen once in a browser, with stand-in databases.

**Who found it.** An independent check of the console.

**Cause.** A try that does not wait was not counted.

**Fix.** Those count as refused turns too, and the console warns if nobody saves anything.

**Cost.** None was measured.

**Test.** `ConsoleTest.anEntityThatNobodyGetsIsNamedThoughNobodyIsInLine`.
