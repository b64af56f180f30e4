# One queue of tests

## The problem

CI took 27 minutes on 32 cores at `c5c8a0c9`. Six stages waited for each other: lint and the models, the build with its static checks, four modules at a time, `cli` alone, the release, and the known issues, which could not fail the run.
Every test's nodes sized their threads for the whole machine, and [tests starved each other and took each other's ports](bugs/races-in-tests.md). The classes' times added up to 8,316 s, and `StoredClusterTest` alone took 756.

## What was built

One queue holds every check and every class, longest first. A job gets cores of its own, and as root its own namespaces. The static checks and the release build in copies, beside the tests. Short classes share a job, up to 45 s.

| change | what it gained by itself |
| --- | --- |
| The known issues have their own command | Up to 570 s, by the old limit |
| A class for each fixture | The longest job is 320 s, where twelve runs in one class would take about 1,400 |
| The tests' nodes have only the first compiler | A start of 24 shards on two busy cores took 10 to 12 s of a node's processor time, and not 12 to 15 (one run) |
| They do not verify bytecode | 8 to 9 s (one run) |
| Six shards by default, and not 24 | A first start took 10 s with three shards and 15 with 24 (one run, on crowded cores). `ResyncTest` went from 555 s to 300, though the machine's load differed |

The whole run took **14 min 37 s** at `0b965537`, once, in a fresh clone with Maven's cache full, on 32 cores that did nothing else. 5,220 tests passed and 5 were skipped. That leaves 23 s for new tests.
It has not been run whole on two cores, or by a user who is not root. Every job has run on two or four.
Such a user ran the build and nine classes on two cores at `93a2e3bf`, chosen for needing servers, a browser, preloaded libraries or mounts. 82 tests passed, and the two that mount a disk were skipped.

## What lost

| option | why |
| --- | --- |
| JUnit's console launcher in place of Maven for each job | It would save about 4 s a job, but the tests' properties and variables would be written twice. Not built |
| Two light jobs on one pair of cores | Nearly every short job kept 1.2 to 1.9 of its two cores busy, and the queue's cores were about 80% busy in a sample of 20 s. Not built |
| An archive of shared classes | Java 17 takes none with folders on the class path. Not built |

## Wrong guesses

- We took the tests for ones that mostly wait. They mostly start JVMs, and an idle node of a test takes a quarter of a core. The next gain lies in the node's own start.
- A class that the list of times lacked was guessed at 22 s. Most took under one, so the first run had dozens of jobs of 4 s.
- On two cores a node has one loop. Races between loops are met only by the jobs with four cores, by the nodes that `LocalShards` starts, and by the promise check.
