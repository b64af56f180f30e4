# N935. On PostgreSQL, a spell of read-only still parks the deletion of a longer key

**How it showed.** A key column was widened, and the server was read-only when the next deletion came. Within a minute of its being writable again, the deletion of a longer key was rejected as too long. Nothing was lost.

**Who found it.** Found by an independent check, which attacked the fix of [N933](N933-read-only-server-delays-an-alteration.md).

**Cause.** That fix asks only MariaDB. PostgreSQL's refusal counts as a failed alteration of the deleted keys' table, after which a node rests for a minute.

**Fix.** SQLSTATE 25006 is an outage, and brings no rest.

**Test.** `KeyColumnTest.theDeletedKeysFollowAsSoonAsAReadOnlyServerIsWritableAgain`, which now runs on both servers, the mutant `read-only-server-brings-a-rest`, and the case N935.
