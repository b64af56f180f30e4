# N481. A node that sends a snapshot stalls, because JRaft loads before its settings

**How it showed.** With [N390](N390-late-heartbeat-restarts-a-copy.md) fixed, `lab/promises/check/run --plan records --seed 107` still broke P37 on a crowded machine. A node with an empty disk was not `up` after 90 s. The two nodes that sent it snapshots were often silent for seconds, their shards held elections, and each election ended a copy.
A second run logged the collectors. It passed, but the rebuild took 66 s, and the two senders stopped all their threads for a collection 119 and 172 times, nearly all within that minute. At the worst they made 400 MB of garbage in a fifth of a second.

**Who found it.** Found by its developer, in the records of the independent check of the promises.

**Cause.** JRaft reads some settings once, as a class of its own loads. Since `2ffc576` a node checks its replication address with JRaft's parser while it reads its file, which is before `Engine.prepareProcess` ran. So every real node had JRaft's defaults. The sender's buffer then grows by 1 KiB at a time and is copied each time, which is about 500 MiB of garbage for each part of 1 MiB. JRaft's pools were also sized by the machine's cores.

**Fix.** `Replication`, through which every use of JRaft begins, makes the settings as it loads. It cost nothing. In a third run with the same seed, on a machine as crowded, that rebuild took 22 s, and the same two senders stopped at most once each. Each of these figures is from one run.

**Test.** `EngineSettingsTest`, in a process of its own, with the mutant `engine-loads-before-its-settings`.
