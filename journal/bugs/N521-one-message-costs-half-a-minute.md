# N521. One message on the replication port took half a minute to parse

**How it showed.** A request to install a snapshot gave its description 131,072 times, in 655 kB. Parsing it took 35 s on busy cores, and 0.6 s for a tenth of the length. No running node was attacked. With TLS only a node can send it.

**Who found it.** An independent check, by reading.

**Cause.** JRaft's generated classes have CVE-2022-3171: for each repeat of a nested message, they copy the lists that it has so far. The limit of [N160](N160-padded-frame-on-the-replication-port.md) bounds the memory, but not that time.
No other message of JRaft's on that port has a list inside a nested message that is not itself repeated.

**Fix.** Such a request is refused unparsed if it is longer than 16 KiB. A real one holds a few addresses. It costs nothing.

**Test.** `WireTest.soIsASnapshotThatIsDescribedWithoutEnd`.
