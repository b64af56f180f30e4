# R16. A record file with an earlier file's content passed every check

**How it showed.** One file of one node was given what an earlier file of the same length had held. The node loaded it, came to lead, and gave stale reads with no alarm.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A snapshot covered only the name and length of a record file, and a row's checksum is not tied to its file. And a follower whose record did not fit an intent refused that intent and went on, which hid the difference.

**Fix.** Each file's checksum is taken from memory as it is written, and each snapshot lists them in `record-checksums`. A load, both scrubs and the cleaner compare it. An earlier version ignores that list.
Its own snapshots have none, so their files are checked only from their first load on. It costs one more CRC over each file that is written or read whole.

A replica now stops if an intent builds on a version above its own, unless it has itself refused an intent before. It marks nothing as damaged. An intent that builds on an older version is still only refused:
then the leader is at fault, and stopping would take down the sound replicas for good. The image has a new field for this, which an older replica may lose.

**Test.** `StaleFileTest`, `ReplayTest.stopsIfItLacksTheVersionThatTheLeaderBuiltOn` and `butNotIfItHasRefusedThatVersionItself`. `lab/cases/run R16` says `gone`.

An independent check saw both tests fail without their fixes. By reading, it found no way for a leader to build on an older version, since each read compares its rows with the version in the index.
