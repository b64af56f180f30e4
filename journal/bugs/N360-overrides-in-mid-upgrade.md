# N360. Overrides in the middle of an upgrade rested on the clock

**How it showed.** An independent check ran the steps of [N140](N140-fast-clock-lets-earlier-override-win.md) on a cluster that commit cffc0f2 had founded, with one node silent at each override, so that the upgrade never finished.
The silent node returned and won, and an acknowledged update vanished with no alarm.

**Who found it.** An independent check.

**Cause.** Before format 5 the charter listed no override, so wall clocks ordered them. By reading, a listed override could also lose to an earlier, unlisted one, whatever the clocks said:
it leapt only beyond the terms that the answering replicas knew, and the unlisted one had leapt to the clock.

**Fix.** Every override is listed, and none reads a clock.

- The command refuses, before it changes anything, while a node that answers is too old for the list. It names the nodes to upgrade. A node in turn refuses an older command that gives up a node without listing that.
- The override raises the charter to format 5 without waiting for the silent nodes.
- A silent node that returns in an older version tells of no override in its beats. No replica that has a list calls such a node, so it gets no entry and no snapshot until it is upgraded.
- It does not know that it is shut out, and calls all the same. So while the override is unfinished, replicas also turn away a silent node's requests for votes and its entries. Afterwards its logs are too old to be elected.
- In a cluster that was founded before format 5, the first listed override leaps by 2^50 terms and 2^44 versions. That is beyond an unlisted one of commit 782fd4d, even if its clock showed the last date that Linux can keep, in 2262.

It costs availability. The nodes that answer must be upgraded first, the way back to the old version ends, and an old silent node counts as down until it is upgraded.
In such a cluster, terms have 16 digits after an override. No format or message changes.

**Test.** `ShutOutTest.aNodeThatNeverTellsOfTheOverrideIsSentNothing` and `aSilentNodeThatCallsAllTheSameGetsNoVoteAndNoAcknowledgement`, `OverridesTest`, `RestartGuardTest.anOverrideLeapsPastOneThatItHasMissed`, and `UpgradeTest.anOverrideWaitsOnlyForOldNodesThatAnswer`.
Mutants: `older-node-is-sent-entries`, `silent-node-gets-votes`, `unlisted-override-wins`. Rule `silent_are_not_heard` of the model. Cases: `lab/cases/run N360`, and `lab/cases/run N421`, in which the silent node returns in commit cffc0f2.

Both cases also passed, once each, with nodes of commit 782fd4d among those that answer. Such a node lacks the two rules against a silent node of a still older version, so upgrade it too before that one returns.

Four tests demanded what was wrong, and were changed:

- `UpgradeTest` let an override pass although an older node answered. It now demands the refusal whether or not a split was missed.
- `LeapsTest.aLaterOverrideWinsOverOneThatItHasMissed` demanded that versions follow the clock. `OverridesTest` now demands that they pass any clock.
- `RestartGuardTest.anOverrideLeapsPastOneThatItHasMissed` demanded a leap past a clock that is a minute behind. It now demands one past any clock, by the list.
- In `ShutOutTest`, the silent node caught up without ever learning the charter, just as an older one would. It is now given the charter, as gossip does.

The case now has the step that N140's has: if all three nodes restart together, they wait, and the operator stops the silent one and overrides again. Its last check is unchanged.
