# N792. The lists of refused calls stayed in memory

**How it showed.** Three hundred calls of `Admin/Share`, each of 260 KB with 130,000 empty members, ended a node of 512 MiB with an `OutOfMemoryError`. So did `Admin/OverrideGuard` and `Comparison/FindUnknown`.
The heap held 52 parsed requests, though the budget admits one. It shows on two cores, or on a busy machine.

**Who found it.** Found by an independent tester, who attacked the fix of N501.

**Cause.** A refused call's charge ends at once. But Armeria keeps what a marshaller has returned for as long as anything refers to the call, and gRPC's listener keeps the request of a method that throws.
Each such request took 6 MB, which nothing counted.

**Fix.** For every gRPC method, `GrpcMessages` now hands the server only the bytes, and parses them on their way to the handler. The bytes are let go then, and so is a handler that refuses.
A parsed request is thus either charged for its work, or garbage before its thread takes the next call. No format or answer changed.

**Test.** `AdminCallLimitsTest.aCallDoesNotKeepItsParsedRequest` and `norDoesOneThatIsRefused`, the mutants `call-keeps-its-parsed-request` and `refused-call-keeps-its-request`, and the case N792.
