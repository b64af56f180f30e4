# G2. An override reached a node of another cluster at a dead member's address

**How it showed.** The command counted the stranger as the member, mixed both clusters' ranges, and destroyed keys in both.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Administrative calls trusted addresses.

**Fix.** Every gRPC call of a command or a node to a member names its cluster, with the founding if the caller knows it, and its node, in the headers `fencepost-cluster` and `fencepost-node`. Any other node answers `UNAVAILABLE`.
The override also compares each identity itself, which covers nodes of an earlier version, and refuses endpoints that lead to two clusters. A command stays with the cluster whose status it saw first.
`nodes replace` no longer takes a stranger for the dead node. It costs two headers for each call between nodes. Calls without them are served as before.

**Test.** `NodeLinksTest`. Mutant: `call-for-another-node-served`. Case: `lab/cases/run G2`.

An independent check found why the case said `gone` just before this fix: the stranger still counted as the member, but its ranges happened to trip another refusal.
The case now also demands that the member is listed as silent, and says `BUG` without the fix.

A second independent check found that the case keeps all its earlier checks, and reran it. It said `gone`.
