# T5. `unavailable_ms` could far exceed what a report's windows showed

**How it showed.** A report gave a long time without service, while none of its windows showed such a wait.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The figure ran from any write to the next saved one, even if the first had failed at once and nobody then wrote for seconds.

**Fix.** It counts only the writes that the windows show, and each window also gives its longest wait. The report gained that field.

**Test.** `FiguresTest.aQuietTimeAfterAFailedOrVanishedWriterIsNotUnavailability` and
`aWindowShowsTheWaitBehindUnavailabilityEvenIfItsPercentileDoesNot`. It has no case.
