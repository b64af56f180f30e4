# Leads in format 10

These come from reading, or were seen once. None has a case yet. Those that could lose data or answer wrongly come first in each list.

## Delivery

- An event that changes what `read` gives holds the entity's waits.
- A restored cluster may bring back an earlier generation of the tokens' copies, whose stale digits would park valid events. With nine million entities those copies take about three levels of slots.
- Respelling a time from `+00:00` to `Z` is rejected, and a `read` with `json_strip_nulls` hides an update that was passed over.
- Beside a sequence in a default, MariaDB once refused a statement with error 1064. It probably had no space before a parameter.

## Fail-overs

- If a database goes back a second time while a row that a resync has left is unsettled, the rewind also sends that row's older updates, after later tied ones.
- `reconcile` asks about a rewind only once, so it can make a loss final that comes while it runs.
- A new reign does not wait for the clocks on behalf of the last one's commits.
- A restore from a survivor's folder carries no kept updates. A backup at the peak may carry only a part of the last minute, and only the node's log says so.
- A fail-over just after a take-over could bring back the old stamp, and so have all updates for that database refused.

## Limits

- `parkedInBackup` has no bound. `Conflicts` reads outside the couriers' budget, and `Pointers.follow` holds all of a block's log entries at once.
- The 16 KiB that `ConnectionLimit` charges for an idle connection have not been measured.
- A node that is cut off from a database may keep its shards for as long as another node stays slow.
- An alarm that nobody answers lets kept updates fill the disk until one and a half reserves are left.

## Checks

The cases QA to QU and SA to SE ran on `12ca7784`, eight at a time: 55 said `gone`, 39 showed their bugs, and 4 could not tell. All said what the lists say, but for these.

- QC3 and QC6 could not set themselves up, and have since been adapted.
- QF3 ran out of time at 1,084,589 of its 1,100,000 updates. QA1, which is the same bug, said `gone`. QA3 could not tell.
- QA2, QE5 and QG9 said `gone` once. They stay listed, since only QA2 has had a fix, and it has failed once since.

Beyond that:

- About a hundred older cases and several plans of the promise check were given `unguarded` or `--without-rewind`, and have not run since. Others may expect an ordered database to go on under an alarm.
- The plans that upgrade cannot begin, because they give `unguarded` to the earlier release.
- The mutants have not run. `raft-time-outs-grow` may now survive.
- `UnsyncedServerTest` and the tests that use `OnEachServer.offer` fail if a call takes over 10 s.
