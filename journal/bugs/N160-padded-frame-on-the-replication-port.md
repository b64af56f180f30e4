# N160. Padded messages on the replication port filled the heap

**How it showed.** After four messages of 24 MB, made of unknown fields and with correct checksums, the node no longer served.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** As in [X4](X4-unknown-fields-exhaust-the-heap.md), whose fix had left this port out.

**Fix.** `Frames` parses as the other ports do: without unknown fields, and with a limit on the elements of lists. It costs one more pass over the fields of a message above 128 KiB, which skips the entries' data.

**Test.** `WireTest.aMessageLosesItsUnknownFields` and `anEndlessListIsRefusedBeforeItIsBuilt`. `lab/cases/run N160` says `gone`.

An independent check saw a valid message of 30 MiB and 4,096 entries pass, and found that [an enum could still hold an endless list](N191-closed-enum-keeps-unknown-numbers.md).
