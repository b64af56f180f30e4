# NA1. A lost answer in a lane parked updates that had arrived

**How it showed.** A proxy dropped the answers to a quarter of all commits for eight seconds. Between 6 and 21 entities were parked, since their database "already had tokens that it was never sent".

**Who found it.** An independent tester, within an hour of [lanes](../lanes.md).

**Cause.** A `Delivery` remembers which of its commits went unanswered, and marks a later "stale" as its own doing. A lane's writes without a verdict went on to the ordered pass, which is another delivery and knew nothing of that.

**Fix.** `Lanes` marks every entity whose write a lane has tried without a final verdict.

**Test.** `FailingLanesTest`, and the case NA1.
