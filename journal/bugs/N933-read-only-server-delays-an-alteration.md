# N933. A key column that was widened under `read_only` parked a later deletion

**How it showed.** A MariaDB was read-only while its key column was widened. Within a minute of its being writable again, the deletion of a longer key was parked as too long. Nothing was lost.

**Who found it.** Found by an independent tester, who attacked the fix of [N898](N898-replica-takes-updates.md). That fix had brought an older fault to accounts with every right.

**Cause.** The refusal to alter the table of deleted keys counted as a failed alteration, after which a node rests for a minute.

**Fix.** The node asks for `read_only` first, and that call fails as any other does during an outage. It costs one query for each alteration.

**Test.** `KeyColumnTest.theDeletedKeysFollowAsSoonAsAReadOnlyServerIsWritableAgain`, and the mutant `read-only-server-brings-a-rest`.
