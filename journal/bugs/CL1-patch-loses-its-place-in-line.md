# CL1. A patch lost its place in line

**How it showed.** Behind a line of 14 s, a patch from Python was unknown after its 30 s, while a later update returned.

**Who found it.** An independent check of the clients.

**Cause.** Python and TypeScript gave a copy up after 5 s, and the next began at the back.

**Fix.** An overdue copy stays out beside the next, and the first answer counts. A patch without a key waits for as long as the node answers pings.

**Cost.** A patch in a long line has one more request open for every 5 s or more. One without a key notices a dead connection to a live node only at its timeout.

**Test.** `test_a_patch_keeps_its_place_in_line`, its twin in `outcomes.ts`, and the case CL1.
