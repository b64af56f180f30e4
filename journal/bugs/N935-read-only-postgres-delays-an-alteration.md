# N935. On PostgreSQL, a spell of read-only still parks the deletion of a longer key (open)

**How it showed.** A key column was widened, and the server was read-only when the next deletion came. Within a minute of its being writable again, the deletion of a longer key was rejected as too long. Nothing was lost.

**Who found it.** Found by an independent check, which attacked the fix of [N933](N933-read-only-server-delays-an-alteration.md).

**Cause.** That fix asks only MariaDB. PostgreSQL's refusal counts as a failed alteration of the deleted keys' table, after which a node rests for a minute.

**Still open.** No fix was built. Taking no rest after SQLSTATE 25006 should do. Until then, `database retry` lets the deletion go on once that minute is over.

**Test.** The case N935, which is expected to fail.
