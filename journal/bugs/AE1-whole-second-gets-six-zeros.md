# AE1. A whole second got six zeros on MariaDB

**How it showed.** `TIMESTAMP(DATE(:value.at))` ended in `.000000` whenever the parameter had a fraction. Where that became text, a day's counter was split over two rows.

**Who found it.** An independent check of the fix of YB11, which had caused it.

**Cause.** The call was given places for every parameter within it, whatever function lay between them.

**Fix.** A parameter counts only if nothing lies between it and the call but brackets and functions that pass a time on. Otherwise the call is sent as it was written.

**What failed.** That list was too short, which is [AF4](AF4-fraction-is-lost-behind-date-add.md). A first input of the test, `TIME(LEFT(:value.at, 16))`, was replaced, since the server adds six zeros to that by itself.

**What remains.** Behind a function, a fraction is spelled with six places, where a literal's has as many as it had.

**Test.** Three more inputs of `aParameterMeansWhatItsLiteralMeans` in `SilentChangesTest`, and the case AE1.
