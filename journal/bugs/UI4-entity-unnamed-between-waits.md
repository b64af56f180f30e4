# UI4. An entity was not named between its callers' waits

**How it showed.** It was seen once in a browser, with stand-in databases.

**Who found it.** An independent check of the console.

**Cause.** Only the present queue named an entity.

**Fix.** The sample of the last five seconds counts each entity's refused turns.

**Cost.** None was measured.

**Test.** `ConsoleTest.anEntityThatNobodyGetsIsNamedThoughNobodyIsInLine`.
