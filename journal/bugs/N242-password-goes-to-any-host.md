# N242. Whoever could check a database could have another's password sent to any host

**How it showed.** By reading: the fix of [H1](H1-any-file-to-any-host.md) left this open unless `allowed_hosts` was set, and even then for any allowed host.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** Nothing tied a password to its database.

**Fix.** A password goes only to the hosts in a list beside it, `FILE.hosts` or `VARIABLE_HOSTS`, and without a list only to loopback. The list is not in the node's file, so that adding a database needs no restart.
Those who use passwords must write these lists before they upgrade, or their databases are down, with the reason, until they do. `cluster up` writes its own.

**Test.** `CredentialsTest`, and the mutant `password-to-any-host`.

An independent check upgraded a cluster of cffc0f2 whose password went to a host that does not count as loopback. It started, and status named first the missing `password_folder`, and then the file to write.
Once that was there, the kept updates arrived without another restart. The steps for an upgrade did not mention either, and now do.
