# QK13. A statement that met no row counted as applied

**How it showed.** The wait said applied, and the database had no allergy.

**Who found it.** An independent check of the known issues on real processes.

**Cause.** Nothing looked at the count of an `UPDATE`, or at whether `read` found the part afterwards.

**Fix.** Both now reject the update. [Applied means that the update has run](../applied-means-run.md) has the options and the cost.

**Test.** `ArrivalsTest`, and the case QK13.
