# G14. An override threw away the last copy of half a shard

**How it showed.** A restarted parent with no snapshot reported no range, so the override was not refused, and the parent dropped the records of a child that only a silent node could have.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The refusal looked only at replicas that report a range.

**Fix.** `OverrideSurvey` takes a replica without a range for a possible parent. That came with the fixes for sick disks, and the case said `gone` when it was next run: the first override is refused, and the record is kept.

**Test.** `OverrideSurveyTest`. Case: `lab/cases/run G14`.
