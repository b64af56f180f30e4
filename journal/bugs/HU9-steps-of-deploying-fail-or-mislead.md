# HU9. Steps of deploying failed or misled

**Who found it.** An independent tester, who set a cluster up from the archive.

**Cause.** The pages had been followed only in the sources, and by people who knew the answers.

| how it showed | fix | test |
| --- | --- | --- |
| The archive lacked the clients that its README installs | It has their sources, and the examples' files | `release/check` installs both, and updates with each |
| 97 of its links were dead | Those to files that only the sources have become words that say so | `release/check` |
| The grants were for another table, and `ALTER` could not be granted alone | The page has its own grants for both servers | By hand, from the archive |
| `init` gave no reason for a database that it could not look at | It prints the node's finding, and the page runs `database check` | By hand |
| A node started with another machine's certificate | It first shakes hands with itself, in memory, under each of its hosts | `StartChecksTest` |
| A password file in UTF-16, or one that was closed to the node, passed for missing | Each has its own message | `CredentialsTest`, for the encoding |
| `check` missed a MariaDB column that was mapped in another case | It compares names as the server does | `RequiredColumnsTest` |
| Two departments in one database were sent to `take-over` | Its help names `fence_table` | None |
| `FENCEPOST_JAVA_OPTS` replaced the unit's temporary folder, and the unit was linked from `/opt` | The folder has another variable, and the unit is copied | `systemd-analyze verify` |
| The image had no health check | It has one | Only its command, by hand. No image was built |

A node that cannot start is still tried for ever, now every 5 s. A limit would leave a node down whose address or disk comes late.
Blank lines after a password are dropped. A space on its own line is kept, since it may be part of it.
