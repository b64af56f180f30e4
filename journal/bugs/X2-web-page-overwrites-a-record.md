# X2. A page from any site overwrites a record

**How it showed.** A browser sends a `text/plain` POST to any address without asking. One such POST to `Coordinator/Exchange` carried a patch, and replaced an
allergy. So did a lock and a commit with a guessed token. The case is `lab/cases/X2-web-page-overwrites-a-record`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Nothing looked at `Origin`. The console then brought a check to two routes only, and the gRPC stream took any content type.

**Fix.** `CrossSite` now stands in front of every route, for every method. Only following a link is let through. The stream demands `application/grpc`, and
the answer to every read has `Cross-Origin-Resource-Policy`. It costs a few header look-ups for each HTTP request; frames are not touched.

**Test.** `CrossSiteTest` tries every route that the server has. The mutants are `cross-site-commit` and `cross-site-retry`.

An independent check read the rule against what browsers send, and sent a foreign `Origin` to real nodes. It found no way in. It ran no browser.
