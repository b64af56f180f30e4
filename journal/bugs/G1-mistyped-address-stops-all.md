# G1. One mistyped replication address stopped every node, for good

**How it showed.** `nodes add` committed a member at `[fd00:10:4]:7401`. Every node stopped, and again at every start. An IPv6 `address`, even a correct one, made `init` fail obscurely.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The charter's check accepted what JRaft cannot parse, and a node stamped a charter before it tried it. Commands put an IPv6 address into a URI without escaping it.

**Fix.** A new member's addresses are checked by the code that will use them: in its config file, at `init`, before placement commits, and in `Admin.Share`. A charter from a peer's answer has its shape checked before it is stamped.
What a charter already held is not checked again, so that it cannot block its own removal. Such a member is only unreachable, for nodes and for commands, and `nodes remove --gone` takes it out.
The cost is that a new member cannot have `_` in the host name of its `address`, which commands and the Java client could not use.

**Test.** `ChartersTest`, and `StoppedByEarlierVersionTest.addressesThatItCouldNotUseAreOnlyUnreachableAndCanBeTakenOut`, in which commit cffc0f2 makes the folders. `lab/cases/run G1` says `gone`.

An independent check saw `ChartersTest` fail without the fix. By reading, it found no charter that a lagging node would refuse for good.
