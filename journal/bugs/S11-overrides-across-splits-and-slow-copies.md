# S11. Overrides across splits left keys out of service, and a slow copy never ended

**How it showed.** The first was found by reading. In the second, the copy of a shard to a slow disk took 34 minutes, and then began again from
nothing.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** An override did not allow for a child that had moved, or that only a silent node knew of. A leader kept its log for a copy for only ten
minutes.

**Fix.** The override founds or moves such a child, or refuses with the reason ([overrides across splits](../overridden-splits.md)). That was only a part
of the matter: G3 and G12 were found later, and each has an entry of its own or is among [the known issues](../../README.md#known-issues). A leader
[keeps its log for as long as the copy makes progress](../bugs.md#a-large-shard-might-never-finish-moving). That costs disk on the leader. When it is
short of room it cuts the log all the same, and the step says why the copy began again.

**Test.** `OverriddenSplitTest`, `OverrideSurveyTest`, `SlowCopyTest`, and the mutants `moved-child-never-founded` and `log-cut-under-slow-copy`. The
slow copy has no case, and its test shrinks the ten minutes to a second: no copy of half an hour was run again.
