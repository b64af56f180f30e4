# QC8. An unasked rewind went on after a pause

**How it showed.** The promoted server died in the middle of a rewind. The operator paused the database and recovered it to an earlier time on purpose, and the rewind gave it 40 unwanted charges back.

**Who found it.** An independent check of the rewind, on real processes.

**Cause.** The rewind looked at the pause only as it began, and at the limits of one and five minutes only after its survey.

**Fix.** The leader asks one question before every page and before the end: no pause has come since the proof, and what the search has found is still within the limits. Otherwise the rewind ends as declined.

**Cost.** A pause in the middle of a fail-over now needs `rewind --data-went-back` afterwards. What was queued again before the pause stays queued.

**Test.** `BranchingHistoriesTest`, and the case QC8.
