# N740. A read waited 3.7 s for an importing database that was away

**How it showed.** `promises/check/run --seed 142` at `9a03e9d` broke P12 and P68 once, in the plan `import`. A read that allowed unknown parts began as PostgreSQL froze, and took 3.73 s. The promise is 2 s, and the check allows 3. Its answer was right.

**Who found it.** The independent check of the promises.

**Cause.** Not confirmed. A shard got a new leader about 1.3 s after the freeze, and [each new reign has to find out for itself](unknown-parts.md) that the database is away, which takes 2 s again.

**Fix.** It is open, and none has been tried. The check's limit is unchanged, and that seed was not run again.

**Test.** It has no case yet.
