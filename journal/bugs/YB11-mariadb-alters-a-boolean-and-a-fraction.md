# YB11. MariaDB altered a boolean and a fraction of a second

**How it showed.** `JSON_OBJECT('urgent', :value.urgent)` stored 1 for `true`, and `TIMESTAMP(:value.at)` lost the fraction, with no warning. With literals, the same statement keeps both.

**Who found it.** An independent check of the connectors.

**Cause.** The server's protocol has no boolean, and the server fixes the precision of `TIMESTAMP()` and `TIME()` before it sees the argument.
On MariaDB 10.11, `ADDTIME`, `CONVERT_TZ`, `UNIX_TIMESTAMP`, `TIMEDIFF`, `TIME_TO_SEC`, `STR_TO_DATE`, an `INTERVAL` and `TIMESTAMP()` with two arguments gave what they give for a literal.

**Fix.** `MariaDbLiterals` makes the statement say what a literal would have shown. A boolean within a JSON function is sent as `(? IS TRUE)`.
If an argument within one of the two functions has a fraction, the call becomes a `CAST` with as many places, or with six if the parameter is part of an expression. Any other statement is sent as before.
The test found a third difference. The driver sends NULL as a text, so `COALESCE(:value.dose, 0)` put `"0"` into JSON. A department's statement now gets a NULL without a type.

**What was rejected.** Literals in place of parameters would put users' text into the statement. `TIMESTAMP(CONCAT(?))` keeps the fraction, but adds six zeros to a whole second in a column of text.

**Cost.** Such a statement is prepared once for each mix of booleans and places. JSON that got 1 and 0 now gets `true` and `false`. No speed was measured.

**Test.** `SilentChangesTest` compares each expression with its literal form. The case is YB11.
