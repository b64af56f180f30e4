# WB7. A field that moves to a new column passes for erased

**How it showed.** After such a `set`, updates were parked, and keeping the rows made every allergy null.

**Who found it.** An independent check of the operator's tools.

**Cause.** Every moved field counted as a renamed column, which was then expected to hold the old value.

**The fix.** A column that the check has shown to be empty is not noted as renamed.

**Cost.** None.

**Test.** The case WB7.
