# UA5. A column's new type parked rows that nobody had changed

**How it showed.** After `numeric(6, 2)` became `text`, or a larger `json` or `text` became `jsonb`, an update of that field was parked as `ROW_CHANGED`.

**Who found it.** An independent check of the fix that made a different hash count as a change.

**Cause.** A digest has only a hash, so the guard guessed the value's former spelling. It cannot guess the order of many fields. Nor does the hash of 1.5 say whether `1.50` or `1.5` is its text.

**Fix.** Where a conversion would drop or show something, the digest also keeps the hash of what the value would become (`ForeseenSpellings`).
Accepting any zeros would have hidden a correction from `250` to `250.0`. Queueing the previous part with every update would have doubled the backlogs.

**What remains.** Rows that an earlier version wrote last have no such hash. Neither has a moment that loses a time zone other than UTC. Their updates are kept, and `reconcile` settles them.

**Cost.** Such a value takes 16 more characters in the fence, and a text that holds JSON is parsed. The time was not measured.

**Test.** The case UA5, and `ConvertedColumnTest`.
