# TC16. Silent voters confirmed a change after an override

**How it showed.** On the new engine, `nodes drain` exited 0 after an override, and was forgotten. The journal had foreseen it.

**Who found it.** An independent check of the operator's tools.

**Cause.** The placement group began a new history although its silent voters were a majority in the old one.

**Fix.** Such an override is refused before anything is sealed.

**What failed.** Asking the other members when a leader starts was not built, since a leader that was only frozen never starts.

**Cost.** In a cluster of over three nodes, an override now needs most of the placement group, if only on empty disks.

**Test.** `RefoundingTest.nothingIsSealedWhileTheSilentVotersOfPlacementCouldGoOnByThemselves`, and the case TC16.
