# N100. A node that refuses an alias passes for silent

**How it showed.** Since [X3](X3-web-page-reads-records-by-rebinding.md), `fencepost status` with an alias in `--endpoints` said that no member answers, and
to check that `init` has run. An operator would meet that just after an upgrade, on a healthy cluster.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The commands, and a node that asks its `peers`, took every failure for silence.

**Fix.** A command that finds no member says which node refused its name, and what to do. A node logs that once for each peer. It costs nothing.

**Test.** `NodeLinksTest.aNodeThatRefusesItsAliasIsNotCalledSilent`. No test reads the node's log for it.
