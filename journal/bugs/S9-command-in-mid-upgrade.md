# S9. A command in the middle of an upgrade stopped the old nodes

**How it showed.** The retry of one entity stopped both nodes that were not yet upgraded.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The leader logged the command in a format that they did not read.

**Fix.** A format is used only once every node has said that it reads it, and such commands are refused until then ([upgrades](../upgrades.md)). A node
that is down holds an upgrade up until it returns or is declared gone.

**Test.** `FormatGateTest`, `RollingUpgradeTest`, and the mutant `newer-format-logged`. It has no case.
