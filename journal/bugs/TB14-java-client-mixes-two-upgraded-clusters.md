# TB14. The Java client mixed two upgraded clusters

**How it showed.** A client read version 0 from another cluster with the same id. Commit cffc0f2 had founded both.

**Who found it.** An independent check of the connectors.

**Cause.** Neither had a founding id, and one cannot be given later, since it is part of the groups' names.

**Fix.** Placement draws a second id when such a cluster reaches format 8. A client that has learnt it uses no node that gives another.

**Cost.** A field in the charter, in format 8. Clients of earlier versions do not look at it.

**Test.** `RoutingTest.foundingsWithoutAnIdDifferByTheOnesThatTheirUpgradesDrew`, and the case TB14.
