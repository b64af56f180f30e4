# The release archive

Installing took the source tree, Maven and a JDK, and every build called itself 0.1.0. These choices were made by argument, and no other option was built.

| choice | what lost, and why |
| --- | --- |
| The archive takes only `harness.cluster` and `testbed` from the lab, since `cluster up` needs them. The lab's commands exist only if their class is there | A module of its own for local clusters is the cleaner end. It changes 125 files, which had to wait for the engine's work |
| Both launchers read one file of the JVM's options | A second launcher would drift from the one that is measured |
| A build is named by the fingerprint of its sources, in a jar of its own | Builds are cached by that fingerprint, so a commit's hash would go stale. A system property would not reach the nodes that `cluster up` starts |
| The JVM sizes a node's heap, as a quarter of the memory with a cap | The launcher read `/proc/meminfo`, which knows nothing of a container |
| A temporary folder that is mounted `noexec` is refused at the start | Unpacking into the data folder would put programs on a volume that is often mounted so too |

The archive has 170 MB, of which RocksDB's libraries for all platforms take 90. `release/check` runs the main job from it.
The service unit, the container file, a real `noexec` mount and the steps of [the page on deploying](../docs/deploying.md) have not been run.
