# N262. From 256 shards on a node, some replicas could never connect

**How it showed.** By reading. No cluster of that size was run, before the fix or after it.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** Each replica takes four incoming wires, the replication port allowed 1,024 in all, and `init` accepts 1,024 shards.

**Fix.** The port allows eight more for each replica that the node holds. It costs nothing until they are used. Each then takes a thread and 256 KiB at both ends, so a node with hundreds of shards needs the heap for that.

**Test.** `ManyWiresTest`, with a smaller base.

An independent check saw the test fail without the further wires, and found no fault by reading.
