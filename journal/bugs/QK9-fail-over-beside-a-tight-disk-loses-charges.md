# QK9. A fail-over beside a tight disk lost charges

**How it showed.** With 999 MiB free, a fail-over lost ten charges of a few bytes for good.

**Who found it.** An independent check of the known issues.

**Cause.** Kept updates got no room at all below four reserves.

**Fix.** The last minute is pinned, and yields only near the reserve. See [the decision](../kept-as-a-log.md).

**Cost.** On a tight disk, status may now warn of the disk because of that minute.

**Test.** `KeptStormTest`, and the case QK9.
