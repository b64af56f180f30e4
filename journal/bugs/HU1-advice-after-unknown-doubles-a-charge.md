# HU1. The advice after an unknown outcome doubled a charge

**How it showed.** An application copied the example that sends a charge by `update`, lost the answer, and updated again as advised. The charge was booked twice.

**Who found it.** An independent trial of adopting the product by its manual.

**Cause.** The advice was to look at the record first, but no record shows an event.

**Fix.** Every example now sends its event in a keyed patch, notes it in a part, or looks in the table under a lock that waits. The pages and errors of all three clients say so, and so do the nodes' answers that said "Read the entity to find out".

**Cost.** None.

**Test.** `ReadmeTest`, the Python test of the README and the TypeScript test of the package run the examples twice, and count the events. The case HU1 only sees that the page has changed.
