# JH9. A node exited over a split that was given up

**How it showed.** On the default engine, a node returned with the child of a split that an override had given up. It exited with code 70, and needed another start.

**Who found it.** An independent reading of the journal.

**Cause.** Only a start sets such a shard aside.

**Fix.** The node closes and starts anew within its process, as for [JH3](JH3-node-of-a-losing-override-exits.md).

**Cost.** Its port is closed for a moment.

**Test.** The case JH9, which failed before the fix. `OverriddenSplitTest.aChildThatTheCharterHasForgottenIsSetAside` shows what the start does.
