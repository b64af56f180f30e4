# Refuse MariaDB's code that can cut a value unseen

## The problem

MariaDB drops the warnings of stored programs. So a procedure from a lax mode stored a dose of 500 as 127, and the update was called applied ([WA2](bugs/WA2-lax-procedure-cuts-a-value.md)). That page lists the traces that were looked for, and are not there.

## The options

| option | result |
| --- | --- |
| Leave it to a sentence in the manual | That was the state before. The default gave a wrong answer |
| Warn in `check` | The same, for whoever overlooks the warning |
| Refuse all stored code, unless it is vouched for | Everybody would vouch for everything, and a lax mode, which the catalogue shows plainly, would go unnoticed again |
| **Refuse code that is unreadable or lax, or has a word that gets around a strict mode** | Chosen. `trusted_code` names the exceptions |

The words are `IGNORE`, `JSON_TABLE`, `EXECUTE` and `sql_mode`. They are sought in the whole text, so a mistake can only refuse too much. A refusal is an outage and not a rejection, since no update is at fault.

**The cost** is that an upgrade stops each such database until somebody vouches or changes the code. That includes every trigger which the account may not read, such as the guard in our own example.

## What a strict mode refuses

These were tried on MariaDB 10.11, with 500 for a `tinyint`, or `CAST('2,5' AS SIGNED)`.

| the value goes | result |
| --- | --- |
| from a strict trigger into a column, also under the caller's `IGNORE` or lax mode | An error |
| into a declared variable, or out of a strict function | An error |
| into a procedure's argument, in a lax session or by `JSON_TABLE` | A warning, which outlasts the procedure's statements and is read |
| into a user variable, through a cursor, or through a derived table into a variable | **It is cut, and no warning is left.** So is a `GROUP_CONCAT` that is selected into a variable |

At first all of the last row remained. Now a user variable, `CURSOR` and a `FOR ... IN` loop count as words too. A bare `@` or `FOR` would have refused the manual's own guard, which has `'@'`, and every `FOR UPDATE` and handler.
Code that only reads a user variable is refused as well, since telling that from an assignment takes a parser.

A derived table or a `GROUP_CONCAT` that is selected into a declared variable remained at first, since the only word for it seemed to be `SELECT`. [It is `INTO`](bugs/MC3-select-into-cuts-a-value.md).

## Compound statements

The plan was to delete the handler around a compound statement, which takes a test of a date for a cut ([YB13](bugs/YB13-test-of-a-date-parks-a-valid-update.md)), and to judge such statements as stored code.
The last row above spoke against that: the handler does catch those cuts, so deleting it would have made right answers wrong. It is now left out only where the statement is strict, has none of the words, and keeps no query's result.
