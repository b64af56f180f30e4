# DR22. A policy for updates made a row look deleted

**How it showed.** An update was parked because someone else had deleted its row, which was there all along.

**Who found it.** A review of the design predicted it, and an independent tester showed it on real processes.

**Cause.** That of [FD1](FD1-update-policy-drops-a-deletion.md). In the ready-made table, the same policy made the database look behind.

**Fix.** That of FD1, in both kinds of table. The update is parked as rejected, names the policy, and can be given up.

**Cost.** That of FD1.

**Test.** `UnseenRowsTest`, and the case DR22.
