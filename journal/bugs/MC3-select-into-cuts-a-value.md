# MC3. A strict MariaDB routine selected a cut value into a variable

**How it showed.** A procedure summed `CAST('2,5' AS SIGNED)` into a variable, and stored 2. The update was called applied.

**Who found it.** It was a known rest of [the refusal of code that cuts](../code-that-cuts-values.md), which named derived tables and `GROUP_CONCAT`. It was wider than that.

| on MariaDB 10.11, in a strict procedure | result |
| --- | --- |
| `SELECT ... INTO`, straight from a table, a subquery or a derived table that is merged | An error |
| The same with `SUM`, `MAX`, `GROUP_CONCAT`, `DISTINCT`, `GROUP BY` or `ORDER BY rand()`, or from a view or derived table with `DISTINCT` | **Cut, and no warning is left** |
| `SET n = (SELECT ...)`, with `SUM`, `GROUP_CONCAT` or such a derived table | An error |

**Cause.** The server is strict only while it assigns the variable. Under `SET` that includes the whole query. With `INTO`, whatever the query has worked out beforehand is only warned of, and a routine drops its warnings.

**Fix.** Code with an `INTO` that follows a `SELECT`, and is no insert's, runs no update until it is rewritten with `SET`, or vouched for. The wrong guess had been that only the word `SELECT` covers this.

**Cost.** `SELECT ... INTO` is common. After the upgrade such a database shows as down, keeps its updates, and names the line for `trusted_code`.

**Test.** `CuttingCodeTest`.
