# The independent trials

[The independent checker](independent-check.md) had no updates that change nothing or throw, no frozen callers and no sick disks. So it missed the stale answers of
the Java client. Its [four trials](../lab/checker/README.md#java-callers-sick-disks-stuck-rows-and-unknown-parts) add these, again from the documents and the client's public API alone:

    sudo python3 -m lab.checker all --dir /tmp/check

**No run found an update lost, repeated or reordered, a stale answer, or an answer that rested on a preview which was never saved.**

## The run on `e9c4014`

It took 8.5 minutes and twelve of a shared machine's 32 cores, with seed 1. The command exited 1, because of `disks`.

| trial | requests | violations |
| --- | --- | --- |
| `callers` | 220,023 | none |
| `stuck` | 221,771 | none |
| `away` | 116,919 | none |
| `disks` | 194,485 | **238 `a request failed ...`**, through the trial's own mistake (c) below |

In `disks`, the longest time in which a healthy node saved nothing for a shard was 0.3 to 1.8 s, over eight faults. Each sick node failed `/readyz`, logged why, showed in
status, and returned by itself.

The whole check was run again on `409c61f`, after the last fixes and with [its rules tightened](bugs.md#the-independent-checker-had-become-lenient-in-three-places), on one machine of 32 cores. It found no violation in 235,979 requests of `callers`,
220,664 of the corrected `disks`, 117,098 of `away` and 214,177 of `stuck`.

## Finding 17: the Java client stayed throttled for minutes

Six earlier runs were checked on a machine with a load average of 100 to 300. Five of them failed on limits in time, and none on safety. Once a round trip had taken over a second,
a client made two to five calls a second for up to 110 s. A `get` waited 9.9 s, while no HTTP read took over 0.4 s. It needed no fault. `e9c4014` changes how the client tells
overload, and the run above did not show it, but that run was not starved of processors and so does not prove the cure. In three of those runs a restarted node was also not `up` within 60 s;
where the logs were read, the starved JVM had taken over 30 s to start.

## The trials' own mistakes

- (a) `disks` looked for the word "disk" in the log, and the node had said "a write to the log of shard 1 was stuck". It now takes a warning that names a disk, a write or a sync.
- (b) `stuck` expected every locked row to be parked, although a throttled client had not updated them all. Each now gets an update.
- (c) `disks` sent its 4 MiB a second as HTTP patches. After 100 s their receipts had filled [their budget](../docs/recovery.md#receipts-fill-their-budget), and the probes got the documented `BUSY`.
  The same bytes now go by lock and commit. The faults, limits and seed stayed.
- One more run of `callers` broke off with no verdict, when a frozen Java process ended without a message. It was woken early, just as the shell that had started the run ended, so a signal from
  outside is likely but not proven. The trial now prints exit codes.

## What it can see

Besides 28 tests with good and bad histories, `callers` was run on one build with the mutants `preview-reported` and `dead-grant-believed`. It reported six stale answers in 110,000 calls,
and one in a run of 24 s with freezes alone. That is a thin margin, and the two mutants were not tried apart, so use `--rounds` and other seeds for more confidence.

The same command ran again on `005eeb9`, after [the record store](fixed-slack.md) had changed, on one machine. It found no violation in 869,613 requests. Its nodes reserve no cores.
