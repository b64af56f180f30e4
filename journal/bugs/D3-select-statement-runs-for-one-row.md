# D3. A SELECT ran only as far as its first row

**How it showed.** On PostgreSQL, `SELECT add_charge(...) FROM ...` made 10 charges of 30, and every update counted as delivered. On MariaDB, `DO add_charge(...)` lost an update that the function refused.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** In a batch, PostgreSQL's driver fetches one row and abandons the query. MariaDB's `DO` turns errors into warnings.

**Fix.** On PostgreSQL, whatever is not an `INSERT`, `UPDATE`, `DELETE`, `MERGE` or `CALL` is run by itself and read to its end. That costs such statements one round trip for each update.
On MariaDB, `DO` is run as `SELECT`, also within a compound statement, and the session lifts any `sql_select_limit`. A `DO` inside a stored procedure cannot be seen, and the guide forbids it.

**Test.** `WholeEffectTest.aQueryRunsToItsLastRow` and `aFunctionsErrorRejectsTheUpdateHoweverItIsCalled`, the mutants `query-stops-at-first-row` and `do-swallows-error`, and the case D3.

An independent check found that the rewriting broke a statement with a column called `do` after `THEN` or `ELSE`, which stopped its database. Now only a statement that begins with `DO`, or a compound one, is rewritten (`WholeEffectTest.aColumnThatIsCalledDoIsLeftAlone`).
