# AF4. Time arithmetic lost its fraction again

**How it showed.** On MariaDB, `TIMESTAMP(DATE_ADD(:value.at, INTERVAL 1 HOUR))` stored a whole second where a literal keeps its fraction. So did 38 of 85 expressions that were tried, against 50 at 2fc462dc.

**Who found it.** An independent check of the fix of AE1, which had reopened this part of YB11.

**Cause.** That fix listed the functions that pass a fraction on, and so took every other for one that does not.

**Fix.** It now lists those that drop it, and a query's condition. A gap in that list only adds zeros.

**Cost.** Behind a function that is not listed and drops the fraction, a whole second is spelled with six zeros if it becomes text.

**Test.** Two more inputs of `aParameterMeansWhatItsLiteralMeans` in `SilentChangesTest`, and the case AF4.
