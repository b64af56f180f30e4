# N263. An import of very large rows ran out of time

**How it showed.** Once [the nodes survived a table with thousands of rows of megabytes](D8-import-of-large-rows-stops-nodes.md), `import` gave up with "no answer in time" before it had listed them.

**Who found it.** Found by the developer of that fix, by running its case.

**Cause.** A page of keys was answered whole or not at all, and the command waits 20 s for that. Nothing remembers that a row was unfit, so each try read the same gigabytes again.
Smaller pages could not help: a shard reads rows in the order in which they were asked for, so they waited behind the pages that had run out of time.

**Fix.** A shard answers a page after 10 s with what it has, and names the keys that are left, which keep their places in line. The command sends those again, and its patience begins anew.
The shard does so only if it has got further with some of the import's rows, so `--wait` still ends an import whose database hangs.
It adds two fields to the protocol. A command that does not say that it knows them gets whole pages as before, and so does any command from an older node.
A row that is adopted just between two requests is counted among those that "had a part already". No stored format changed.

**Test.** In `ImportTest`, `pagesOfSlowRowsAreAnsweredInPartUntilEachRowIsNamedOnce` and the two tests after it, and the mutant `older-import-takes-part-for-whole`. The case N263 says `gone`: the import lists all 2,400 rows.
