# X7. No port asked who was there

**How it showed.** One `Admin.Share` to each node, with a forged charter, removed all three for good. Whoever reached a node could also read and write every record.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** No port had authentication, and a cluster on several machines must listen beyond loopback.

**Fix.** A node or stand-in store listens beyond loopback only with `tls`, or if it is told to be `insecure`. With `tls`, every port demands a certificate from one CA,
which names one role. `Access` is the one table of calls and roles, and denies the rest. It goes by the route that was matched, and not by the path as the caller spelled it.
`Door` stands before all three protocols of the API port, and `Seal` ends its handshake before a replication wire reads a length. [docs/security.md](../../docs/security.md) says how to use it, and what is still open.

What it costs:

- With TLS, the nodes spend about a tenth more processor time on `workloads/peak-short.json`, and an update's median wait goes from 3.1 to 4.2 ms ([the figures](../costs-of-the-fixes.md#measured)).
- A node that listened beyond loopback does not start after its upgrade until its file has one of the two keys, and commit cffc0f2 accepts neither. The case R14 listens on `::`, so its files now say `insecure`.
- Moving a cluster to TLS takes a stop of all nodes. No format has changed, and without `tls` no byte on a wire has.
- With TLS, `nodes override-guard` needs a node's certificate, since it calls `Admin.Share`.
- The Java client depends on `netty-handler`.
- `fencepost bench workloads/peak-short.json --secure` measures the speed with TLS.

**Test.** `StartChecksTest` and `StoreTest` have the refusal. `TlsGateTest` tries every route of the API port and its frames, `SealTest` the replication port, and `StoreTlsTest` every call of a store:
without TLS, without a certificate, with another CA's, with an expired one, and with each role. They and `SecureClusterTest` also offer callers an impostor.
Every certificate is made as the test runs. The mutants are `node-listens-for-strangers`, `any-role-makes-any-call` and `any-role-replicates`.

`lab/cases/run X7` says `gone`: its nodes refuse to start as they are, and once they have the page's certificates, they take the forged charter from none of five callers.
With `--as-a-node` the same call still removes all three, so the case does try the real thing. With `--secure --seconds 90 --rate 500`, torture's seed 7 was clean, and so was seed 8 with `--growth`.
By hand, a cluster was moved over with the certificates that the page's `openssl` commands make, on a host name, IPv4 and IPv6, and was called with the command, curl and the TypeScript client.
`SealTest` and a benchmark also passed with new keys every 256 KiB.

An independent check tried odd spellings of paths, gRPC's other content types, an upgrade to HTTP/2, a certificate that an application had issued, and silent callers on all three ports.
None got in, and it found [N330 and N331](N330-an-application-poses-as-a-node.md). On a secure cluster it overrode two lost disks, read all 300 records of 200 KB back from the two new replicas,
and overrode a silent node. Chromium showed the console with an operator's certificate, Prometheus scraped with an application's, and torture's seed 90417 was clean. The example was not run with TLS.
