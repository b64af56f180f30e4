# ZA3. A key runs again after a resync and a take-over (open)

**How it shows.** A keyed increment is delivered. Its database is restored, and a resync brings the sum back. Within the key's lifetime the nodes are lost too, and a new cluster takes over. The repeated request then counts twice.

**Who found it.** An independent check of the fix of [TC6](TC6-restore-runs-a-newer-key-again.md).

**Cause.** The database's restore takes the key's hash away. The resync brings the effect back without it, and the fence still claims to have every key.

**Options.** Neither has been built.

- A repair could reset `KeySlots.SINCE`. But one repair would then make every key unknown for a day, for all entities that have lost receipts, and repairs usually follow such a loss.
- A repair could leave a trace of its entity, which `mayHaveHad` asks for too. That looks right. The repair's write must then carry the lifetime of keys, and the stand-in store needs the same.

**Test.** The case ZA3, which is expected to fail.
