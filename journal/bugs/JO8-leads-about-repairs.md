# JO8, JO17. Two leads about repairs

A reader of the journal listed both. The first is open, was only read in the code, and has no case.

- **JO8.** An entity was still parked 30 s after `reconcile`. [JO1](JO1-commands-give-up-on-slow-disks.md) may explain it. But the command still retries only twice, a second apart, so a courier that logs its parking later is missed. Nothing is lost, and `database retry` ends it.
- **JO17.** `pause` did not wait for a `verify` that began just before it, which could then make a missing table. [That is fixed](N824-verify-makes-tables-while-paused.md). `resync` and `reconcile` write in a pause by design.
