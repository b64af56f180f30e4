# DOC21. A full backlog refuses an update whole

**How it showed.** Once a database's backlog has filled its budget, an update that names it is refused with its parts for healthy databases.

**Who found it.** An independent check of the manual's caveats.

**What was tried.** The code was read again, and no new run was made, since this is the fifth promise as it is stated. Saving only some parts would tear an update apart, and no disk holds an endless outage. The proposal was to refuse only when the disk is really short. That is [CO8](CO8-outage-fills-the-disks-within-its-budget.md) again, where a backlog that took the disk refused the updates that never named its database. Status warns at half of the budget, and raises an alarm at 90%. Nothing was changed.
