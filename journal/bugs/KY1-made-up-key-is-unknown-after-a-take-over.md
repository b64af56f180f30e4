# KY1. A library's own key was unknown for a day

**How it showed.** After an override or the take-over of a fence that had not kept keys for a day, the first patch of every Python or TypeScript client was unknown. The error did not say why, or what to do.

**Who found it.** It was a known cost of the fix of [TC6](TC6-restore-runs-a-newer-key-again.md).

**Cause.** Until a client has heard the log's time, its made-up key has no date, and was doubted like a caller's own. Only the client knows that it has sent no earlier copy.

**Fix.** The node answers such a key with `TOO_OLD` and the log's time, as it does a dated one. The clients already take a new key then, unless they have lost a copy, so they are unchanged. For other keys the error names the database and the cause, and says that `update` works.

**What remains.** A caller's own keys are still unknown for that time, as TC6 shows they must be. So are those of a client from before write ids.

**Cost.** One more round trip for such a patch.

**Test.** `CopiesTest.aDoubtedKeyIsTooOldOnlyIfALibraryMadeItUpAndNoCopyIsLost`, and the case KY1.
