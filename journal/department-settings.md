# A department's SQL runs under its own settings

Every transaction forced an isolation level, an `sql_mode`, a time zone and the forms of values. FD12, FD13 and DC13 showed that each changed what a department's statement did.

## Who gets which settings

Time-outs and durability hold for the whole transaction. The forms of values hold only for Fencepost's own statements: `Handover` switches around each run of a department's, within the pipeline.
Behind a pooler, whatever the session has set is undone, and the defaults of the account and the database are read from the catalogue, since the session may be older than they are.
A connection gives way within 2 s when one of the defaults that it watches has changed.

A mapped table's triggers, and a department's reads, keep only the forms that Fencepost needs there. A setting that the server does not list, and that only another user of a pooled session has made, cannot be found.

## PostgreSQL's time zone

The driver always greets with a zone. That outranks every other source, and `reset_val` then shows the driver's.

| option | why not |
| --- | --- |
| Take `log_timezone` | It is a guess, and caused DC13. |
| Read `pg_file_settings` | An ordinary account may not. |
| Refuse an account without a zone of its own | Nearly every listed database would go down. |
| **Take the zone out of the greeting** | Chosen. It costs a forwarding socket above TLS. |

`DateStyle` cannot be taken out, since the driver closes a connection that reports another style than ISO. From version 14 the server reports only at the end of a pipeline, by when the style is back.

## Isolation

On PostgreSQL a delivery simply has the default level. Its snapshot may be older than its lock on the stamp, so it also locks the stamp's row, which each pause updates. Before the commit it checks that no table was rewritten.

MariaDB's default, `REPEATABLE READ`, cannot be followed as it is. A procedure that locks a row and then reads sees the latest commits in its own session, but in a batch it would get the snapshot of Fencepost's first read.
`READ COMMITTED` loses its locks on gaps, so that two callers can take one bed. `SERIALIZABLE` keeps both, and is used wherever the department's SQL may search a table.

Six writers sent batches of 50 for 3 s, on four busy cores. These are single runs, in rows applied. The machine was noisy: the last row's first figure was 39,015 in another run.

| | `READ COMMITTED` | `SERIALIZABLE` |
| --- | --- | --- |
| PostgreSQL, a statement | 32,470 | 20,111 |
| PostgreSQL, a mapped table | 24,677 | 9,770 |
| MariaDB, a statement | 18,119 | 11,757 |
| MariaDB, a mapped table | 16,232 | 6,155 |

At first a conflict was run again at once. The second row then reached 2,666, and 114 updates were put off as failing. A short random pause, and a count that begins anew at each commit, left 5.
