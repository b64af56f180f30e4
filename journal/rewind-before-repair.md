# A rewind comes before a repair

## The problem

A resync moves the database's tokens past what it has lost, and lists that as lost. No rewind can bring those updates back afterwards, since the department may have entered them again. The case QK1 lost ten charges in that way, while the nodes kept them.

## The options

- **The resync rewinds by itself under `--data-went-back`.** That is one command less. But a rewind also needs the word that nobody has entered the updates again, and an operator who has undone wrong charges on purpose would get them back.
- **A rewind heals what a resync has listed.** The events would then run after later ones, on a row that is newer than theirs.
- **Each node checks every page of the repair against the kept updates.** That would also cover a loss in the middle of a resync. But the kept updates have no index by entity, so each page would read them all.
- **The command asks first, and refuses.** It uses the search that `rewind` without an option has, so there is one answer to what a rewind would send.

The last was chosen. `--without-rewind` passes the refusal, since a deliberate recovery needs a way, and `--only-fence-lost` needs no search, since it says that nothing was lost.

## What is left

The question is asked once. A resync [stops at a later loss](what-a-resync-answers.md), but `reconcile` does not.
