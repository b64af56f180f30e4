# Rights for each part

**The changes that this entry tells of are not in this release.** They were on the branch `unreleased`, which this repository does not have. [The gate](gate.md#the-second-try) says why they were left out.

**Not in the product.** They were built and taken out together with the history. Tests of one shard passed. In one run on three nodes with TLS, a hidden part was unknown to a Java read and to 19 locks over HTTP. Backups, detours and gRPC were not tested.

**Problem.** In a trial, the lab feed's certificate read pharmacy's orders and wrote billing's part.

**Choice.** Rights are in the charter, and each shard logs them with its list of databases, by beginning a reign. So no waiter or grant outlives the rights that let it in, and a leader with an old charter still goes by the log. The price is that each change voids the grants.
Hidden parts are taken out where an answer leaves for its caller, so that no source of answers can be forgotten.

**Not chosen,** by reasoning alone:

- A check by each node's charter would let a node that was away serve under old rights.
- Narrowing the request's `only` would make a hidden part look absent to a client that does not know that field. Such clients do know `unknown_parts`.

**Open.** The clients cannot tell a forbidden part from one that is being imported, so `update` waits for it until its timeout.
