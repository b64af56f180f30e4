# SE2. After a resync in a pause, tied updates stay held

**How it showed.** A resync in a pause left one changed row. After `resume` and `reconcile`, all tied updates of the database waited until a `verify`.

**Who found it.** An independent check of the fixes to fail-overs.

**Cause.** The barrier has brought this. Witnesses are not read in a pause, so the left row's witness raises a new alarm after the resume, which no resync has answered.

**It is open.** Status now names `database verify`, which ends the wait. The sweep should end with a look at the witnesses, also in a pause. Counting every witness from before the resync as answered was considered, but a second loss of only those would then hold nothing back. The barrier stays, since the wrong order that it prevents is worse.

**Test.** The case SE2 is expected to fail.
