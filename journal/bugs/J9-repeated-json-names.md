# J9. A repeated JSON name is accepted from Java

**How it showed.** Java saved `{"dose":5,"dose":50}`. `edit` could then not replace the part, and a patch of another field dropped one dose. The case is
`lab/cases/J9-repeated-json-names`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Only the parser of HTTP bodies looked for repeats.

**Fix.** A node refuses them in parts and in operations, on every protocol. A part that has one already, from an older version or an import, is refused
by a patch and can be replaced by `edit`. It costs a set of names for each object that is checked.

**Test.** `RequestCheckTest`, `RepeatedNamesTest` and `PartPatcherTest`.

An independent check looked for whatever commits a saved part again. `database reconcile --keep` is refused for a side that repeats a name, since no commit may save one, and now says that `--value` is the way
round (`DatabaseChecksTest`). It also mended [N72](N72-repeated-name-makes-siblings-unknown.md).
