# N191. A message on the replication port could still hold an endless list

**How it showed.** In a test, an entry gave its type a million times, as a number that the enum lacks. The parsed message kept them all, in spite of the fix of [N160](N160-padded-frame-on-the-replication-port.md).

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** JRaft's enums are closed. Protobuf keeps their unknown numbers even when it is told to drop unknown fields.

**Fix.** Each number of a closed enum counts towards the limit on the elements of lists. It costs nothing.

**Test.** `WireTest.soIsAnEnumThatIsGivenWithoutEnd`.
