# HU4. A node listened only on Debian's loopback name

**How it showed.** The node said that it listened on `host-a:7400`, and `init` said that it did not answer.

**Who found it.** An independent check of setting up by the manual.

**Cause.** The hosts file gave the machine's own name the address 127.0.1.1.

**Fix.** The manual's file has `listen`. A node logs the address that it has bound, and refuses to start if its name means loopback while a peer is elsewhere.

**Cost.** None.

**Test.** `StartChecksTest.aNameForLoopbackIsRefusedIfAPeerIsElsewhere`, and the case HU4.
