# LB2. `--follow` kept a rotten file

**How it showed.** One bit flipped in the backup's folder. Thirty later backups were reported as taken, and none could be restored.

**Who found it.** An independent check of the engine in the field.

**Cause.** A file was trusted for as long as its time of writing stayed the same, and rot changes no time.

**Fix.** Each backup first reads a share of the files, those with the oldest check first, and copies again what fails. A reader that finds damage touches the file, which puts it first. A manifest that rots is written again from memory. The small files, which hold no checksum, now come with the node's digest.

**Cost.** Each backup reads at least 64 MiB of the folder, and all of it within an hour. Reading everything each time would take longer than the 20 s between backups at a few gigabytes. Rot can thus go unseen for an hour, and for as long as the machine answers from its cache.

**Test.** `BackupFolderTest`, and the case LB2.
