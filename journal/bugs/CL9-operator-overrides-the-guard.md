# CL9. An operator's certificate could override the guard

**How it showed.** The command refused an operator, but the node took the same call when it was made by hand.

**Who found it.** An independent check of the clients.

**Cause.** The table of roles listed `Admin/OverrideGuard` for operators.

**Fix.** It is for nodes alone, as the manual says.

**Cost.** None.

**Test.** `TlsGateTest.eachRoleMakesItsOwnCallsAndNoOthers`.
