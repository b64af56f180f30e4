# N788. After an upgrade, imported rows with a `jsonb[]` take no update (open)

**How it showed.** Commit cffc0f2 had adopted a `jsonb[]`. After the upgrade, an update of another field was parked. The tester saw that for an `hstore` too, and by reading it holds for money that is not printed in dollars.

**Who found it.** An independent tester of upgrades, on real processes.

**Cause.** That of [N780](bug-N780-upgrade-parks-money-and-blobs.md): these types have new spellings, and the parts keep the old ones.

**Still open.** The fix of N780 accepts an old spelling only where it can prove that it means what the row holds. No such comparison was built for these types. The update is kept, and its message names the column.

**Test.** The case N788, which is expected to fail.
