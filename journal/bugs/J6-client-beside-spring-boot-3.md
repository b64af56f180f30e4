# J6. The Java client crashed beside Netty 4.1, and beside protobuf 3

**How it showed.** With Netty 4.1.118, as Spring Boot 3 imposes, or with protobuf 3.25.5 in place of its own, the first update threw `NoClassDefFoundError`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The client needs Netty 4.2 and protobuf 4, and a class path holds one version of each.

**Fix.** Applications depend on a new artifact, `fencepost-shaded-client`, which holds both under `io.fencepost.shaded` and passes neither on. The plain artifact stays for this project's own modules.
The API changes in one type: `Change.Parts.put` takes, and `EntityRecord.partBytes` gives, `io.fencepost.shaded.com.google.protobuf.ByteString`. Netty's system properties get the same prefix. The jar is a few megabytes larger.

**Test.** `ShadedClientTest` compiles and runs an application against a real node, beside each library. It fails without either relocation, as the mutants `client-shares-its-netty` and `client-shares-its-protobuf` show. The case J6 now takes the artifact that the guide names, and its last check is unchanged.

An independent check built the module from an empty Maven cache and ran its test as `.ci/side-by-side` does. It also ran the jar against a cluster with TLS, beside each library. All of that worked.
