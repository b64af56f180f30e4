# Stalls, disks and starts: what had only been read

These had been suspected by reading at commit cffc0f2, or were rules that nobody had checked against the code since. The verdicts rest on reading, unless a test is named.

| suspicion or rule | verdict |
| --- | --- |
| A log that is cut during a read makes the node open its replicas anew | Confirmed, and fixed: [N260](bugs/N260-log-cut-under-a-read.md) |
| From 256 shards on a node, some never connect | Confirmed, and fixed: [N262](bugs/N262-too-few-wires-for-many-shards.md). No cluster of that size was run |
| A step's outcome outlives the reign that heard it | Confirmed, and fixed: [N261](bugs/N261-outcome-outlives-its-reign.md) |
| Verify reads large values as import did | Confirmed, and fixed with [D8](bugs/D8-import-of-large-rows-stops-nodes.md) |
| Waiting patches can pass the disk's reserve | Fixed with [C7](bugs/C7-waiting-patches-pass-the-budget.md). Commits and adoptions look at the reserve as they enter the log. A patch that times out still logs its refusal, which is some hundred bytes |
| A patch can save a part that cannot be read again | Fixed: `PartPatcher` checks its result as a commit's value is checked |
| An error about data that counts as an outage never parks | Fixed with [S4](bugs/S4-one-update-stops-a-database.md): it parks as `FAILING`, and can be given up |
| After a restore, each `GAP` searches the whole line | Confirmed, and left. The line is cut back to 8 MiB, so this slows the shard and stops nothing |
| A capped catch-up keeps its cap, and lets fresh updates by | Holds, by [C10](bugs/C10-capped-catch-up-starves-live-updates.md). A fresh update still waits for its own entity's backlog, as the order demands |
| A key that a table cannot hold stops no other entity, verify or resync | Holds, by [D9](bugs/D9-one-key-blocks-resync.md) |
| Damage to files that can be made again condemns no sound log | Holds for `state/`, by [R10](bugs/R10-rot-in-state-condemns-sound-log.md). The stamp is [N161](bugs/N161-damaged-stamp.md) |
| A copy begins only if it fits, never stops its node, and ends if it makes progress | Holds, by [G8](bugs/G8-drain-fills-a-voters-disk.md), [R12](bugs/R12-catching-up-overflows-the-disk.md) and [S11](bugs/S11-overrides-across-splits-and-slow-copies.md), with one exception: a leader that is short of room cuts its log, and the copy begins again. Only their accounts were read |
