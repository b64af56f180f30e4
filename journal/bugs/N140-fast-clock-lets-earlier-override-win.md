# N140. A fast clock let an earlier override win

**How it showed.** One clock was an hour ahead at a first override. A node that missed a second one returned and won, and an acknowledged update vanished with no alarm.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The order of two overrides rested on wall clocks ([N80](N80-earlier-override-wins.md)).

**Fix.** The charter lists every override, and nodes whose lists conflict do not replicate. The one that the others serve without then rebuilds ([the override](../override.md)). No clock is read.
The charter gains two fields, in format 5, and so do the beats between replicas. It costs that node's rebuild. If the others restart before that, they wait until an operator stops it and overrides again.

**Test.** `MissedOverrideTest`, in which the earlier override has by far the higher terms, and `OverridesTest`. Mutant: `conflicting-overrides-replicate`. Rule `conflicting_overrides_part` of the model. Case: `lab/cases/run N140`.

The case once said `gone` without a fix. That was not seen again in three runs. By reading, it could do so in two ways: by any failure of its second override, or if the two running nodes learned the returning one's term from its refusals, and elected each other above it before it stood.
It now restarts all three together, which leaves no such race, and demands that the second override succeeds. Its last check is unchanged, and it says `BUG` without the fix.

An independent check read the fix and the changed case. It found that the bug remained in the middle of an upgrade, which has been fixed since ([N360](N360-overrides-in-mid-upgrade.md)).
