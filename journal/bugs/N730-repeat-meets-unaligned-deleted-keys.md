# N730. A repeat parked after the key column had changed its type

**How it showed.** A PostgreSQL key became a `uuid`, and a node was killed during a commit. The entity whose update was offered again was parked.

**Who found it.** An independent tester, who attacked the fix of N700 on real processes.

**Cause.** Since [N700](N700-new-table-raises-the-alarm.md) every repeat read the deleted keys, whose table follows the key column only at a deletion.

**Fix.** Only a repeat whose row is missing reads them. It costs nothing. Such a repeat could still fail, which is [N820](N820-repeat-without-a-row.md).

**Test.** `WholeEffectTest.aRepeatWhoseRowIsThereNeedsNoDeletedKeys`, the mutant `every-repeat-reads-deleted-keys`, and the case N730.
