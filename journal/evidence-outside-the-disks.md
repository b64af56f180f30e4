# Evidence outside the disks: echoes and notes

## The problem

The restart guard trusted no disk at any start, and nothing else. Four cases showed what that left, on real processes.

| case | what it showed |
| --- | --- |
| R15 | A machine that was reverted with its memory never started, so it never ran the guard, and an acknowledged update was lost |
| N441, N220 | Two old disks, or the only one, passed for a power cut |
| R8 | With one node down, an orderly restart of a second stopped the shard |

Their entries proved each unfixable. The proofs are right, but each is about one worst history, and assumes more than it says:
that no peer has talked to the reverted machine's later self, and that a restart erases all memory. An independent review found that, and tried both ideas in a prototype.

## A log that a review leaves out ends no doubt

The same review ran the model with two restarts while a voter is being dropped, and it lost an update. A and B save it, and begin to remove C, which gets the whole log and can then no longer stand.
B comes back empty and A old. C's log reached B's floor, so nobody was in doubt. But a review leaves an idle log out, so both lowered their floors.
`RestartGuardTest.aLogThatAReviewLeavesOutEndsNoDoubt` showed the same in the real classes: before the fix, the guard granted a vote to the log without the update. It was not staged on real processes.

`Doubts` now goes by the logs that the floor goes by. That alone breaks `canRecover` in the scene `move`, since the idle replica then doubts itself. So a replica whose own log reaches its floor is not in doubt.
The new scene `idle` holds in 460,940 states, and each of the two rules breaks a scene when it is taken away.

## Echoes

Each node tells each peer a number in the beats of its wires, and the peer echoes the highest. The number rises only once it has been echoed. An echo above it proves that the node went back.
The node then trips the latch that a failed sync trips, and its replicas open anew through the guard.

| option | result |
| --- | --- |
| A stall of two seconds starts the guard | Built and undone earlier. A pause stopped the shard, and a reverted clock shows no stall |
| A broken connection starts the guard | Not built. With one node down, one reset between the others would stop the shard |
| Numbers that belong to one process, by a random id | Not built. The machine that ran on may have restarted its node, and the reverted one would take that number for a stranger's |
| The hypervisor's generation id | The review found no way to read it on Debian 12 before a vote |
| **Echoes** | R15, Z6 (dead connections) and Z7 (a reverted leader) say `gone`, and the node's log names the echo. Z1, the pause, serves |

Three things differ from the prototype.

- After the alarm no beat is accepted until the replicas open anew, and the wire is closed. The prototype took the new number at once. A thread that had just passed the latch could then have sent on another wire, and had a stale read confirmed.
- The end that connects sends a beat only if the other's names a sender. Version 37e73a2e closes a wire on which a beat arrives.
- A node is a hash of its cluster's founding and its address, so a node of another cluster at a member's address can set nothing off.

One false alarm is left, by argument. Both ends lose their numbers, and a beat of the one's dead process is handled only after its next process has heard the first echo. It costs a guarded start just after a guarded start.
The model has no wires, so it cannot express this rule. `EchoesTest` plays 20,000 steps of lost, late and reordered beats with restarts.

## Notes

Each replica keeps 12 numbers in a mapped file on a tmpfs: the least and the most that its disk may hold, and its floor. A disk within those bounds skips the guard. One behind them counts as lost, and recalls the note.
The scene `notes` lets any number of disks be old in that way, and holds in 653,590 states. A batch costs two stores of 120 bytes with a checksum, and no system call. That was not timed.

| choice | the other way, and why not |
| --- | --- |
| The note keeps the floor | The prototype kept a flag, "has reached its floor", and then went on with no floor. But a replica at its floor's term may have voted in that term and forgotten it. Without the rule `note_keeps_the_floor` the model breaks |
| An upper bound too | With only a lower one, a disk that ran on without the note, under an earlier version say, and then went back part of the way, would be vouched for. Demanding equality fails after most `kill -9` under load, since a batch is nearly always being written |
| An old copy keeps its files, and is marked as being rebuilt | The prototype called it damaged. That copies the whole shard for nothing, and a sole voter then refused to start. The mark also outlasts a reboot |
| The note never excuses an empty disk | It could let two empty disks heal from a third that has everything. But a stale note would then weaken today's rule. As it is, a note that is too low leaves things as they were |
| A failed sync changes one number in the node's note | Clearing a flag in each replica's note would miss the replicas that are not open yet when an echo raises the alarm. Deleting the notes would lose the evidence just before an operator restores a backup |
| Only on a tmpfs | A folder beside the data would vanish with a test's cluster. It would also come back with a backup, and vouch for the old disk |
| Found by the data folder's path, and checked against the boot, the founding and the address | By cluster and address alone, a drill on a copy would make the real disk look old |
| A starting node sweeps the notes whose data folder's parent is gone | The data folder alone is missing in the middle of a restore |

A wrong guess: that the model would break if an old disk recalled only its log and not its floor. It does not with two restarts. The floor is recalled anyway, since that can only make a replica wait.

## What is left

- After a reboot, or in a new container, there is no note. A restart beside a dead node then waits, which is the case Z8. Suspending the dead voter would end that, and holds in a model, but is not built.
- A revert that no reachable peer can tell of: it has exchanged fewer than two beats with the node since the snapshot, or has rebooted and not heard from it since.
- A node that ran elsewhere, and comes back to a stale note with a copy that matches it, is caught only by an echo.
- Nodes that share one `/dev/shm` and one user, but not their mounts, sweep each other's notes. Their starts are then guarded.
