# QK15. A restored cluster shows half an update

**How it showed.** After a backup, one update named two databases while one was down. The site was lost. The restored cluster adopted the half that had arrived, and showed it beside the other's older part.

**Who found it.** An independent check of the known issues.

**Cause.** Nothing that outlives the nodes says which databases an update named. The other half is gone, so only the silence can be fixed.

**It is open.** These designs were worked through, and none has been built.

| design | what stands against it |
| --- | --- |
| List an unsure loss for every database whose token is below an adopted one | Most updates name only some databases. Nearly every entity that changed since the backup would be listed, and its waits refused |
| Do so only for a database whose last mark is behind the others' | Marks name places in a lost log, and no token. A healthy one is also a beat behind, and one with a backlog is not |
| Have each mark name the oldest token that other databases still lack | It lists only the last moments, or the time of an outage. But it lists entities that lost nothing, a mark has no free slot, and a restore must read the old marks before it replaces them |
| Have each fence row carry the entity's tokens for the other databases | It is exact, and is the one to try. It adds to every queued update and every write of the main job, and takes a new column in all three kinds of fence |

**Test.** The case QK15 is expected to fail.
