# TB6. A repeat took its own commit for a stranger's

**How it showed.** After one lost answer, an alarm said that an update had not taken effect. It had.

**Who found it.** An independent check of the connectors.

**Cause.** The department's `read` spelled `true` as 1, and own statements keep no digest.

**Fix.** A node remembers a hash of each write whose commit was not answered. After a restart or a change of leader the false alarm can still come. Ending that needs a digest in the fence.

**Test.** `OutageTest`, and the case TB6.
