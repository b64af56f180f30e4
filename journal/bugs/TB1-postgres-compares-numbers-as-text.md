# TB1. PostgreSQL compared numbers as text

**How it showed.** With `:value.result > :value.most`, 10.2 passed for less than 5.1.

**Who found it.** An independent check of the connectors.

**Cause.** Arguments go without a type, and the server takes two such for text.

**Fix.** The server is asked which parameters it takes for text. A number in such a place is cast to `numeric`, if the statement is still accepted then. Typing every number would break `text_column = :value.id`. An independent tester broke the first version twice: the string `007` beside a number became 7, and two numbers that met behind a subquery stayed text. So a string must stay text, and numbers are also tried together. A cast to `integer` was dropped, since it turned the key in `json ->> :value.n` into an index.

**Cost.** A few round trips for each connection and mix of types. A refused variant leaves an error in the server's log.

**Test.** `DepartmentSettingsTest`, and the case TB1.
