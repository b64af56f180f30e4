# J17. A patch that only tests a part writes it again

**How it showed.** A patch tested billing and changed pharmacy, and billing was sent its charge a second time. A test that a part was absent created it. The
case is `lab/cases/J17-a-test-writes-its-part`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** `PatchTurn` wrote every part that a patch named.

**Fix.** A part whose operations are all tests, or none, is left out of the step and of the answer. A patch of nothing else logs only its receipt, which gives
the version that passed the tests. Older replicas follow that. It costs one more parse of a patch's operations.

**Test.** `PatchTurnsTest`. The mutant is `tested-part-written`.

An independent check tested an entity that was never written, over HTTP and with the command, and repeated that under its key. It got version 0, and nothing was made.
