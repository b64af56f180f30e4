# J11. gRPC does not forward

**How it showed.** The README told users of other languages that any node answers for any entity. Over gRPC two of three said `NOT_LEADER`. The case is
`lab/cases/J11-grpc-does-not-forward`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The sentence was written for the HTTP example below it. gRPC is what nodes forward with, and has always answered with a hint, as `docs/wire.md` says.

**Fix.** The README says which protocol does what. No code changed.

**Test.** The case.
