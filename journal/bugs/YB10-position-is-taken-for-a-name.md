# YB10. A position was taken for a name

**How it showed.** `drugs - :value.place` removed nothing from an array, and `substring(code FROM :value.place)` gave `NULL`. The event was called applied.

**Who found it.** An independent check of the connectors.

**Cause.** Those places take an integer or a text, and PostgreSQL prefers text for a parameter without a type.

**Fix.** A number in such a place is rejected, with the advice to cast it. After `->` and `->>` it stays a key, as it always was, and the manual now says so.

**What failed.** Choosing the integer would silently change statements that remove a numeric name from an object.

**Cost.** A statement that meant the text needs `::text`.

**Test.** `SilentChangesTest`, and the case YB10.
