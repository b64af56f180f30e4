# A budget for receipts

## The problem

[A patch's receipt](receipts.md) holds its answer, and HTTP answers with the changed parts. An independent review sent 1,500 keyed patches
to a part of 100 KB, and found 130 MB on each replica, to stay for a day or two. Only the disk's reserve would have ended that, and it stops all writes.
Patches without a key have the same fault for eleven minutes.

## What to do at the budget

| option | why not, or why |
| --- | --- |
| Drop the oldest receipts | A repeat within the promised time would run twice |
| Keep the receipt, and drop its parts | A repeat would get another answer than the first |
| Point to the record instead of copying it | The record keeps only the latest value |
| **Refuse new patches that need such a receipt** | Chosen. It is `BUSY`, and is not logged: a logged refusal would use up the key, and would itself be a receipt |

One budget for all receipts would let a day's keys shut out every HTTP patch for a day, so keyed and unkeyed receipts each have their own.
Receipts of commits and of patches that return no parts are not counted. A caller cannot make them large or long-lived, and counting them would cost every ordinary update.

## Counting

RocksDB can estimate the size of a range of keys, which would have needed no state. But it estimates its memtables from an average entry, and
receipts differ in size ten-thousand-fold. The simulator could not have run it either. So replay counts, by the same ages that receipts are dropped by, and
the counts are in the image. Only a leader's refusals go by them, so they need no new format: an image from an older version has none, and the replica then
counts its keyed receipts once, as it loads.

The default is a quarter of what the backlogs get, so it follows the disk as theirs does. When 16 MiB or more expire at once, that range is compacted.
Otherwise RocksDB would free it only as new receipts arrive, and at the budget none do.

## A wrong guess

That it is enough to check when a patch arrives. With 50 patches waiting behind one lock, all were admitted while the count was low, and
all would have been saved: fifteen times the test's budget. The leader now checks again just before it logs a turn. What is in the log but not yet replayed is still
not counted, so the budget can be passed by that, which [is bounded](request-limits.md) at about 32 MiB.

## When room returns

Keys are dropped a whole period at a time, so a budget that filled in the first hour of a period stayed full for nearly two days. [A period now ends early](bugs/JO22-full-budget-of-receipts-outlasts-its-keys.md) once it holds a quarter of the budget.
