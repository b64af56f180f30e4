# YB3. Two spellings passed for two tables

**How it showed.** With `lower_case_table_names=1`, a foreign key to `Mothers` or a read of `prices` did not order a MariaDB database whose statements wrote `Mothers` and `Prices`.

**Who found it.** An independent check of the connectors.

**Cause.** The search kept a statement's spelling, and the catalogue gives small letters.

**Fix.** Where the server ignores case, the search puts all names of schemas and tables into small letters. It costs each search one query.

**Test.** The case YB3. The suite's shared server cannot change that setting.
