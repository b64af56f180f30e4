# N520. A row's key could steer the operator's terminal

**How it showed.** By reading, and then in a test. `fencepost import` printed the key of a row that it could not adopt as it was. Whoever could write such a row could wipe the screen, or forge further lines of the list.

**Who found it.** An independent check, by reading.

**Cause.** Tables and status replace control characters. That list, the import's progress line and the message of a failed command did not.

**Fix.** They now show `?` for each too, and so do two warnings that quote a database. A failure's message keeps its line breaks. Output in JSON is data, and stays exact. It costs nothing.

**Test.** `TerminalEscapesTest`, and the mutant `unfit-key-printed-raw`.
