# QG8. A lingering primary cost the unasked rewind

**How it showed.** The address moved while the old primary kept its connections. The rewind was declined, and 522 charges waited for an operator.

**Who found it.** An independent check under field conditions.

**Cause.** The witnesses were read from the new server and the timeline from the old one, so the alarm counted as unexplained.

**Fix.** A shard with such an alarm, or a new doubt, has its node make new connections before it asks. So does every rewind before it searches. See [the decision](../proof-of-a-fail-over.md).

**What misled.** The case said `gone` twice with no fix. Its event had since made the database an ordered one, which writes on one connection and closes all when a batch fails at the barrier. With `independent_entities` the bug showed at the first fail-over, and that is the case FO1.

**Cost.** A node logs in anew, at most twice a second, while those last.

**Test.** `RewindTest.aFailOverIsHealedUnaskedThoughTheOldServerStillAnswers`, `ServerEpochTest`, and the cases QG8 and FO1.
