# N72. A repeated name leaves a shared commit unknown

**How it showed.** One of four Java callers gave a part that repeats a name, and the connection broke under their commit. The other three timed out as unknown.
The case is `lab/cases/N72-repeated-name-makes-siblings-unknown`. It came with the fix of [J9](J9-repeated-json-names.md).

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** Every copy was refused before it reached the shard, and not for good, since an older leader may have saved one. So no answer ever settled it.

**Fix.** The shard refuses such a commit, and only while its grant is open, as it does one that names an unknown database. After that a copy gets its receipt
or `FENCED`, and the callers run again. It costs a second pass over a commit's JSON, off the shard's thread.

**Test.** `RepeatedNamesTest`, whose first test takes the place of one in `RequestCheckTest` and demands the same refusal. The mutant is `repeated-name-saved`.

An independent check read the change, found the moved test as strict as the old one, and reran the case, which said `gone`.
