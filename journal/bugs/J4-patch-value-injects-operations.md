# J4. A value given to a Java patch can inject operations

**How it showed.** `add` with the text `"555"},{"op":"remove","path":"/allergies"` erased the allergies. The case is `lab/cases/J4-patch-value-injects-operations`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** `Patch` pasted the text into an operation unchecked, and a node let the last of two equal names win.

**Fix.** The client checks that a value, and each array that it joins, closes all that it opens and has no comma outside that. Such text is one value or makes
the whole patch invalid, so the client needs no parser. The call is refused as `INVALID` without being sent. A node refuses repeated names in operations. It
costs one pass over each value. The TypeScript client writes its own JSON, and never had the fault.

**Test.** `OutcomeTest.textThatIsNotOneValueNeverLeavesInAPatch` and `RequestCheckTest.refusesPatchesThatCouldNeverRun`. The mutant is `patch-value-pasted`.

An independent check read the fix for ways round it, saw its test fail without it, and found nothing.
