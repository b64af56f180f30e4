# Records go to the disk behind their writers

## The problem

The writers of records synced every 256 KiB, so that the log's sync never found much ahead of it. Whenever syncs were slow, [the writers fell behind](spare-time.md), the memtables filled, and leaders stood still.
The cure so far was steps of up to 4 MiB on four threads, which put 16 MiB ahead of the log just when the disk was slowest. Yet nobody needs those files on the disk before the next snapshot, since a start replays the log.

## What was built

A writer now only fills the page cache. `WriteBack` takes each finished file from there to the disk, and a snapshot is complete once all its files have arrived. So the page cache is the buffer, and a slow disk only delays snapshots.

- **A step is `sync_file_range`,** which sends 256 KiB and no flush or metadata. One sync ends the file, and it alone reports failures.
- **Steps leave the disk alone for half the time.** The next begins twice the last one's time later, and 1.5 ms at the least.
- **Patience ends.** The steps double four times over ten seconds, and then there are no pauses. A waiting snapshot shortens that to two seconds, because RocksDB flushes nothing meanwhile.
- **The cleaner waits for its own files,** so on a busy disk it yields until its slack is used up.

## What it gave

These are whole runs of `peak-short.json` with `lab/speed/writes`, one after the other on a virtual machine of 32 cores. Both commits [keep updates in the log](one-copy.md).

| | syncs of records | their metadata, MB | p50, ms | p99, ms | cores stolen |
| --- | --- | --- | --- | --- | --- |
| writers sync (`3f3d7e98`) | 17,300 | 81 | 3.4 | 12.2 | 0.52 |
| write-back (`c11ac727`) | 680 | 7 | 2.8 | 6.7 | 0.10 |

That is one run each, and the host took more from the first, so only the counts are certain.

| other option | why not |
| --- | --- |
| Never sync, and leave it to the kernel | It writes back in bursts, which [were measured](kept-updates.md#what-it-costs) |
| Larger memtables as the buffer | They are in the heap, and the collector's pauses grow with them |
| Records in memory, with a checkpoint | [Two thirds of a snapshot's updates are for different entities](cost-of-an-update.md#what-was-not-built), and most are for different parts. The writers already write 0.9 bytes for each byte of log |
