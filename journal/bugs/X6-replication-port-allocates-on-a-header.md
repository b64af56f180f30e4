# X6. Eighteen bytes on the replication port reserved 64 MiB

**How it showed.** Fewer than a hundred connections each sent one header, and the node ran out of memory.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A wire allocated a frame's whole length as soon as its header had come, and waited for the rest without end.

**Fix.** The inbox grows only as it fills. All wires share a budget of a quarter of the heap, and at least 128 MiB. A wire is dropped if it finds no room, or is silent for 10 s within a frame. A large frame is now copied a few times as it grows.

**Test.** `WireTest.aHeaderReservesNothingAndAFrameThatStallsIsDropped`. `lab/cases/run X6` says `gone`.

An independent check saw the test fail without the fix, and found that [a whole frame could still fill the heap](N160-padded-frame-on-the-replication-port.md).
By reading, a stranger who keeps trickling bytes can hold the budget, and so keep large entries out. Only closing the port to strangers ends that (X7).
