# QB6. A default got another patient's number

**How it showed.** On MariaDB, 28 of 30 orders referred to another patient's weight.

**Who found it.** An independent check of delivery.

**Cause.** A batch's events ran after all its parts, unless a search of the routines found a use of the session. It did not read the columns' defaults.

**Fix.** [The code of two updates is never interleaved](../no-interleaving.md), which has the options and the cost.

**A second cause.** On busy cores, 1 of 30 orders still had another's number in three runs of five. That is a defect of MariaDB 10.11.19, which shows without Fencepost. Eight sessions each made 1,000 inserts into a table whose default used a sequence, once for each way:

| how the insert came | `LASTVAL` as the default | `NEXTVAL` as the default |
| --- | --- | --- |
| as text | all right | all right |
| from a trigger of a statement that came as text | all right | all right |
| prepared, and asking for the number itself | all right | all right |
| prepared | the server crashed | the server crashed |
| from a trigger of a prepared statement | the server crashed | the server crashed |
| `EXECUTE IMMEDIATE` | the server crashed | 109 of 8,000 numbers were not the session's last |
| in a procedure that was called as text | the server crashed | the server crashed |

So any serial number from a sequence was a danger, in a mapped table or an audit table too. Two sessions that took turns showed nothing, so it takes a race. Our guess is that an open table keeps a pointer into the statement that last looked its sequences up. A search of the server's reports found two about prepared statements and such defaults, MDEV-34669 and MDEV-39265, but not this one.

**Its fix.** Where the account sees such a default, or code with another's rights may write tables that it cannot see, all writes go as text. Preparing anew for each run would not do, as `EXECUTE IMMEDIATE` shows. Text for every database was rejected, since it would make all pay for parsing.
No client can keep a procedure's statements from being run again, so a procedure that may insert into such a table is refused. One that the account cannot read, and that is trusted, is not searched.

**What failed.** With text forced for all databases, 941 of 942 tests of values and statements passed. A `CALL` with an `INOUT` argument needs its marker, so a `CALL` stays prepared.

**Cost.** The server parses each such write. In the runs above, 8,000 rounds of four statements took 0.25 to 0.38 s as text, and 0.35 s with a prepared insert, so no cost showed. It was not measured for a whole delivery. The search of the catalogue, every ten seconds, also reads the columns' defaults.

**Test.** `SessionValuesTest`, `SequenceDefaultsTest`, and the case QB6.
