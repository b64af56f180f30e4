# QB2. A locked pulse held up moves on MariaDB

**How it showed.** A move to a free bed waited 20 s, for as long as another patient's row was locked.

**Who found it.** An independent check of delivery.

**Cause.** Code that looks something up runs as `SERIALIZABLE`, where every read takes locks. So the reading that was to tell the untied updates met the very lock that they were to pass.

**Fix.** That of [QB1](QB1-locked-pulse-holds-a-procedures-moves.md), which reads the fence instead. A locked row that has no digest yet can still hold the others up.

**Test.** `PrecedenceTest`, and the case QB2.
