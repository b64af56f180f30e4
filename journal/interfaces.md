# What each interface costs

## The problem

All figures had been for the Java client, without TLS and on small parts. `lab/speed/interfaces` times one caller of each interface, on a part of 150 bytes and on one of 300 KB with 4,000 objects.
The Python and TypeScript callers parse the part and write it back changed. The Java and bare HTTP callers do not parse it.

## What it showed

These are the caller's milliseconds of processor time for an update. The first run was on four cores of a crowded machine. The second was on a virtual machine of 32 cores whose host was very busy, so compare only within a column.

| caller | before: small | large | afterwards: small | large | small, with TLS | large, with TLS |
| --- | --- | --- | --- | --- | --- | --- |
| bare HTTP, from Python | 1.2 | 1.5 | 0.8 | 1.3 | 1.0 | 2.2 |
| Java | 2.5 | 3.1 | 2.4 | 3.5 | 3.8 | 19 |
| Python | 3.9 | **112** | 4.0 | 32 | 4.0 | 47 |
| TypeScript | **8.5** | **39** | 4.0 | 24 | 6.9 | 46 |

Each caller warmed up for only 2 to 4 s, so the JVMs were cold. The waits and the nodes' time say more about that than about the interfaces, and are left out. The 19 ms are probably the cipher before it is compiled.

**TLS is no large gap at the peak.** One run of its traffic took 302 µs of the nodes for an update, against 269 to 308 in the runs without TLS on that machine, and its median second had a p99 of 7.4 ms. So the JDK's cipher stays.

## What was changed

The two clients keep every digit of a number, so they cannot simply call their language's JSON library. Each change was timed by itself, three times in turn with the old code, on the crowded machine.

| change | before, ms | after | the language's own, which loses digits |
| --- | --- | --- | --- |
| Python writes by a table of classes. It had made a new encoder for each string and number | 49 to 70 | 8 to 10 | 3 to 7 |
| Python does not check a parsed number's form again | 8 to 12 | 8 to 9 | 2 to 3 |
| TypeScript finds numbers in one pass | 7 to 10 | 3 to 4 | 2 to 3 |
| the same with 4,000 numbers such as `12.50`, now without a reviver | 14 to 21 | 5 to 8 | 2 to 3 |
| TypeScript writes without lists in between | 8 to 14 | 3 to 7 | 1 to 2 |
| TypeScript makes a signal only for a request and a function, and reads an answer without a pipe: a small update against a scripted node | 2.4 to 2.7 | 1.6 to 2.4 | 1.4 for two bare calls of `fetch` |

## What is left

Both clients lock first, and call any node, which passes two of three requests on to the leader. They would need the Java client's previews and its map of the shards to do better.
