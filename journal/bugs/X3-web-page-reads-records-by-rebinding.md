# X3. With DNS rebinding, a page reads records and gives orders

**How it showed.** Requests with `Host: other-site.example` read a diagnosis, fetched the charter and paused a database. A browser sends those for a page whose
name has been pointed at a node. The case is `lab/cases/X3-web-page-reads-records-by-rebinding`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** No route looked at `Host`.

**Fix.** `CrossSite` answers only to IP addresses, `localhost`, the machine's name and the names in the node's file. The cost: whoever reaches a node over HTTP
or gRPC by another name, such as a load balancer's, is refused until that name is in the new key `host_names`. The refusal says so.

**Test.** `CrossSiteTest` and `NodeConfigTest.answersToEveryNameThatItsFileHas`. The mutant is `any-name-answered`.
`HttpApiTest`, `GrpcStreamLimitsTest` and the TypeScript tests' crowd wrote a made-up `Host` into raw requests, which is now rightly refused. They say `localhost` instead.
So do the cases F1, J1 and J2, which would otherwise have passed for the wrong reason.

An independent check sent a dozen odd hosts to real nodes, and all were refused. It found that commands hid the reason for the refusal ([N100](N100-refused-alias-passes-for-silence.md)).
