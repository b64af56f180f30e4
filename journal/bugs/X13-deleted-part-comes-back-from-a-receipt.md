# X13. A deleted part came back from a receipt

**How it showed.** After a part was deleted, repeating an increment with its idempotency key returned the whole old part, diagnosis included.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A receipt keeps the parts that its patch made, and only those of removed databases were left out of a repeat's answer.

**Fix.** A repeat leaves out each part that has been deleted since, also if it has been made again. For that, replay notes each deletion beside the receipts of keys, and the note goes when they do.
A deletion that an earlier version replayed has no note, so it hides the old value only while the part stays deleted. A value that was merely replaced is still returned, since a repeat must get its answer.

It costs a repeat with parts one reading of the record, and a deletion a few dozen bytes of the receipts' budget for up to two days. An earlier version never looks those rows up, and lets them expire. The log did not change.

**Test.** `DeletedPartTest`, and the mutant `deleted-part-repeated`. The case `X13-deleted-part-comes-back-from-a-receipt` says `gone`: the deleted value is in no answer.
The simulator, `checker/` and the check of the promises demanded that a repeat show all the parts of the first answer (P18), which after a deletion is this very bug. They now let an answer lack a part only if a later update deleted it.

An independent check found by reading that replay decides nothing by the notes, so replicas of two versions cannot part ways over them. A deposed leader still showed the part, which is [N340](N340-deposed-leader-shows-a-deleted-part.md).
The three checks excused too much. Two let an answer lack a deletion that the patch had made itself, and the check of the promises let it lack any part while the ledger was behind. Each now needs a later deletion of that very part, sent before the answer came.
In a recorded run with 4,304 answers to patches, 12 could be excused in that way, and the 10 that lacked a part were among them.

A second check read those three changes, and found that each only excuses less. No patch of the simulator or of `checker/` deletes a part, so their new rule is not yet exercised.
