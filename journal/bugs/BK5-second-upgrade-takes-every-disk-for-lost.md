# BK5. A second upgrade takes every disk for lost

**How it showed.** An operator tried the new engine, went back to copies, overrode the guard, and later upgraded for good. Nothing was served.

**Who found it.** An independent check of backups and of the new engine.

**Cause.** The engines keep their notes in different files. The trial's notes outlived the time under the first engine, and showed the converted logs as old copies.

**The fix.** A start on the other engine already has the notes' epoch drawn anew. A replica's note now counts only if the present epoch has counted up from its own.

**Cost.** A change of engine is like a reboot, so that start asks all peers.

**Test.** The case BK5. Also `LogNotesTest`.
