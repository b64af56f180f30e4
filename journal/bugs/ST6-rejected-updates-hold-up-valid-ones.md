# ST6. Rejected updates hold up valid ones

**How it showed.** MariaDB rejected 40,000 charges that came in twenty seconds, each for another entity. Of 50 valid charges beside them, 38 took over 15 s.

**Who found it.** An independent check under load.

**Cause.** Each rejection takes at least a transaction of its own, and the valid updates queue behind those.

**What failed.** Halving a batch sends each write about eleven times if all are rejected. So we tried going singly once rejections came close together. In one run on a busy machine, about 500 entities were parked a second, and 48 of the 50 were late. That was taken out again.

**Still open.** Nothing tells a valid update from the others before it is tried, so rejections must get about three times cheaper. Savepoints in one pipeline might do that. They were not tried.

**Test.** The case ST6, which is expected to fail.
