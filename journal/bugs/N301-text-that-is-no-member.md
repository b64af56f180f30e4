# N301. An `ENUM` takes digits that are no member for a position

**How it showed.** With the `CAST` that the guide asks for, a department's statement gave 4 to an `ENUM('0', '1', '2', '3')`, and `'3'` was saved.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** MariaDB tries text that is no member as a position, also in strict mode. The fix of [N122](N122-statement-gives-an-enum-a-number.md) only sees to it that the number arrives as text.

**Fix.** A number or digits are rejected if they are no member but a position of an `ENUM` or `SET` that the statement names, and may go there (`Positions`). The server does not say where a parameter goes,
so `Destinations` reads that from the statement: from the list of columns before `VALUES`, from `column = :x`, or from its place among a procedure's arguments. Arithmetic and a `CAST` to a number
say that a number is meant. Any other parameter may go anywhere. What a procedure or trigger makes of its own variables is the department's SQL, and is still not judged.

It costs a search of the catalogue every 10 s for each statement, and one for each rejection. A statement that gave positions on purpose now needs `CAST(:x AS SIGNED)`. One that names a table with an `ENUM` and does not show its destinations,
such as an `INSERT` without a list of columns, has its small numbers rejected until it does. The rejection says what to write.

**Test.** `IndirectWritesTest.digitsThatAreNoMemberAreNeverTakenForAPosition`, the mutant `digits-taken-for-position`, and the case N301.
