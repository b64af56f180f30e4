# X4, J19. Requests that were padded with unknown fields filled the heap

**How it showed.** Forty waiting locks of 1 MB each held 2 GB, and the node served nobody.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A request is charged its size on the wire, but protobuf kept its unknown fields as objects of a hundred times that size. Lists of empty elements were likewise built before anything bounded them.

**Fix.** Unknown fields are [skipped while parsing](X1-one-patch-destroys-a-shard.md). The elements of a long message are counted before it is built, and one with more than 131,072 is refused. That limit is new in the protocol; a valid commit has at most 8,256. The stand-in store does the same.

**Test.** `UnknownFieldsTest`. `lab/cases/run X4 J19` says `gone`.

An independent check saw the test fail without the fix, and found by reading no valid request that reaches the limit. It found [the same fault on the replication port](N160-padded-frame-on-the-replication-port.md).
