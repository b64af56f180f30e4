# JH16. An election made a copy begin again

**How it showed.** A node with an empty disk was copying a snapshot when its leader was restarted. It threw away what it had, began again, and then finished. A copy that takes longer than the time between elections would never end.

**Who found it.** An independent reading of the journal.

**Cause.** Each node's snapshot has files of its own, under the same names. So a copy can go on only from the same leader's same snapshot ([N391](N391-long-pause-restarts-a-copy.md)).

**Fix.** A snapshot is committed whoever leads. So a copy of more than 4 MiB stays with its lender when another leader offers its own, and a deposed leader keeps the snapshot that it is lending. Going on from another node would take a copy by ranges of keys, which is a new protocol.

**Cost.** The copy waits 10 s for a lender that has died. With three replicas the shard has no majority meanwhile, so that double fault lasts 10 s longer if the lender never returns. If the new leader's log no longer reaches back to the old snapshot, a second copy follows.

**It came back once.** For a while a dead lender was awaited only for a second for each 100 MB copied. That assumed a fast link, so a slow copy could again begin anew at each restart, and it was taken back.

**Test.** `HeldCopyTest`, and the case JH16.
