# CL3. A forked child deafened its parent's Python client

**How it showed.** The parent's calls timed out after a child had dropped the client that it inherited.

**Who found it.** An independent check of the clients.

**Cause.** Both shared one epoll set, and the child took the sockets out of it.

**Fix.** The loop uses `poll`, which shares nothing. A child also lets go of the inherited sockets, so that it cannot end a TLS connection.

**Cost.** Each turn of the loop lists all open connections.

**Test.** `test_a_child_that_drops_an_inherited_client_leaves_its_parents_alone`, and the case CL3.
