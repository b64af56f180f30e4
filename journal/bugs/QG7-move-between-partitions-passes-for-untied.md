# QG7. A move between partitions passed for untied

**How it showed.** All 30 valid short stays were parked for good, since later patients had taken their beds first.

**Who found it.** An independent check of the connectors against the habits of real servers.

**Cause.** A unique index of one partition tied only by its own columns. A change of the state moved the row under that index without changing any.

**Fix.** A key that only a partition has also ties by the columns that choose that partition.

**Cost.** If one of those columns is not mapped, all updates are tied until the options name their `tying_fields`.

**Test.** `PrecedenceTest`, and the case QG7.
