# YB13. A test of a date parks a valid update (open)

**How it showed.** `IF STR_TO_DATE(:value.born, ...) IS NULL` parked an update whose text was no date, although the statement stores that text whole. By hand it runs. Nothing is lost.

**Who found it.** A developer, who followed a lead.

**Cause.** [The handler around a compound statement](WA2-lax-procedure-cuts-a-value.md) makes an error of warning 1411, and cannot tell a condition from a value that is stored.

**Fix.** It is still open, and none was built. Taking 1411 out of the handler would let `INSERT IGNORE`, or a mode that is not strict, store NULL for a date unseen, which is worse.
A sound fix would have to show that each other call in the statement has the same arguments as one that is tested.

**Test.** The case YB13, which is expected to fail.
