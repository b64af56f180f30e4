# N330, N331. An application could pose as a node, and a certificate could name two roles

**How it showed.** curl accepted a server that had the application's certificate of `cluster up --secure`. It also accepted, as `localhost`, an application's
certificate of that name from the commands in docs/security.md (N330). A store started with a certificate for `OU=node+OU=operator` (N331).

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** Only the Java callers look at a server's role. The local CA gave every role the host 127.0.0.1, and where a certificate lists no host, curl takes its `CN` for one.
`Bearer` read only the first value of each part of a subject.

**Fix.** The local CA and the page's commands mark an application's or operator's certificate as good for `clientAuth` alone. `Bearer` reads every value.
It costs nothing. A certificate that was made by other means needs that mark too, as the page says.

**Test.** `SecureClusterTest` looks at the local cluster's certificates, and `TlsGateTest.aCertificateMustNameExactlyOneRole` has the new subject. The case X7 runs the page's commands.
The tests' impostors keep certificates without the mark, so that it is still the role that refuses them.

An independent check read the change and its tests, and found no fault. The tests only gained checks.
