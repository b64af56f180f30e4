# R15. A machine that is reverted with its memory can lose updates

**How it showed.** The leader and one follower saved an update while the third node was out of reach. The leader died, and the follower's machine went back to a snapshot that included its memory.
It elected the third node, and the update was gone. The case is `lab/cases/R15-machine-reverted-with-its-memory`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The restart guard runs when a replica opens. A reverted process never opens anything again, so it trusts a disk and a memory that have both forgotten a promise.

**Fix.** [Peers echo a counter](../evidence-outside-the-disks.md), so the reverted node learns that it has said more than it remembers, and runs the guard.

An earlier fix was tried and undone. A replica that had not ticked for two seconds refused to vote or follow, dropped its floor, and ran the guard again.
With that the case kept its update in one run, and in another, on a crowded machine, got no answer in time. It was undone for two reasons.

- **A pause stopped the shard.** A follower was frozen for three seconds, and the leader was killed meanwhile. The follower then waited for the dead node, and the shard served nothing for the 30 s that it was watched.
  Any stall of a machine would become a restart, with the price of R8.
- **Safety rested on a clock.** The case stands a frozen process in for the snapshot, so its clock runs on. A reverted machine's monotonic clock goes back with it, and its wall clock may be set right only after the vote.

One history is still beyond any rule among the nodes, and this entry once took it for the whole bug. Let B take a snapshot, and C be cut off from that moment. In one history A and B then save an update, A dies, and B is reverted. In the other, A dies at once.
B and C hold the same state and get the same messages in both, and B's connections break in both. So a shard that survives its leader's death in the second history loses the update in the first.
Only something outside the machine can tell the two apart, such as a hypervisor's generation id. That was not tried, because the tests have no hypervisor.

**Test.** `EchoesTest`, `NotedRestartTest.aMachineThatIsSetBackWithItsNotesIsToldSoByItsPeer`, and the cases R15, Z1, Z6 and Z7. Mutant: `echo-goes-unheeded`.
