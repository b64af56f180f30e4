# YB13. A test of a date parks a valid update

**How it showed.** `IF STR_TO_DATE(:value.born, ...) IS NULL` parked an update whose text was no date, although the statement stores that text whole. By hand it runs. Nothing is lost.

**Who found it.** A developer, who followed a lead.

**Cause.** [The handler around a compound statement](WA2-lax-procedure-cuts-a-value.md) makes an error of warning 1411, and cannot tell a condition from a value that is stored.

**Fix.** A compound statement gets the handler only if it [could store a value that was cut](../code-that-cuts-values.md#compound-statements). In any other, the strict mode refuses such a value by itself, and a condition may warn.

**What is left.** A statement that keeps the handler still cannot test a date. The manual says to do that in a procedure.

**Test.** `CuttingCodeTest`, and the case YB13.
