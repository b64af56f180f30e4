# N625. One key that the encoding lacks stopped every resync

**How it showed.** In a `LATIN1` database, `patient/Wałęsa` parked and could not be given up. A resync then failed with 235 of 300 rows restored.

**Who found it.** An independent tester of the clients and connectors, on real processes.

**Cause.** PostgreSQL fails a whole statement if one of its keys cannot be converted, so no query of the fence could name that entity.

**Fix.** Fencepost's own tables spell such a character by its number, as they do character 0. No key that they could hold before changes its spelling, which a test checks against the server for each encoding.
A mapped table has no row for such a key, so its update is rejected and can be given up. Java does not know the characters of the `EUC` encodings, `MULE_INTERNAL`, `LATIN6` and `LATIN8` as the server does, so `check` calls those a problem.
The cost is that refusal, and that the ready-made table shows such a key in its escaped form.

**Test.** `PostgresEncodingTest`, the mutant `key-beyond-the-encoding`, and the case N625.
