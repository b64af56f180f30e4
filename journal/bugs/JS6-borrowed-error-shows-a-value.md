# JS6. A trigger's words and a part's control characters were shown

**How it showed.** A MariaDB trigger that signalled error 1142 with a patient's value got that into status. `get` printed U+009B as it was saved.

**Who found it.** An independent reading of the journal.

**Cause.** An error's number was taken to say who wrote its text. Only `reconcile` escaped its JSON.

**Fix.** A running statement's failure keeps its words only if they are one of the server's own sentences. All commands print records in one way.

**Cost.** Other errors, and all in another language, show only their number.

**Test.** `TroublesomeEntityTest`, which no longer excuses MariaDB, and `OperatorCommandsTest.getPrintsAnEscapeForAControlCharacter`.
