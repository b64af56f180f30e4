# UI3. A node was shown as a lock's holder

**How it showed.** It was seen once in a browser, with stand-in databases.

**Who found it.** An independent check of the console.

**Cause.** The leader named the connection of the node that had passed the request on.

**Fix.** That node says whose request it is, and status shows both.

**Cost.** None was measured.

**Test.** `ConsoleTest.aHolderThatAskedAnotherNodeIsShownUnderItsOwnAddress`.
