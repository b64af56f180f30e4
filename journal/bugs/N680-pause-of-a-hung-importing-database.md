# N680. The pause of a hung, importing database blamed healthy nodes

**How it showed.** An importing PostgreSQL hung. `database pause` exited 3 and named nodes that were well, and `--stopped` did not help.

**Who found it.** An independent tester, who attacked the fix of N420 on real processes.

**Cause.** That of [N681](N681-paused-database-gets-tables.md): the probe went on during the pause, so a node always had a call open.

**Fix.** That of N681. It costs nothing.

**Test.** `ImportTest.norIsItProbed`, and the case N680.
