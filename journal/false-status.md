# Status that was false

An independent trial of the console at `37e73a2e` found three false statements, and a trial of slow links a fourth.

## A dead database that got no updates was "up"

It stayed so for 70 to 143 s, as long as anybody watched. A courier learns of an outage only from a delivery.

| option | verdict |
| --- | --- |
| Let the failed read of a witness count | A database that has never had an update has no witness |
| Let each courier send an empty batch | The probes would grow with the shards, and an idle shard should set no timer |
| Probe when status is asked for | One `fencepost status` would either wait 10 s for a frozen database, or not show it |
| **The node probes each database that has answered nothing for 2 s** | Chosen. A busy database is never probed, and a quiet one gets one empty batch from each node every two to three seconds |

A probe must keep failing for a second, since the first failure may be that of a connection that the server had closed. A paused database is not probed.
The finding only amends the node's report. It changes nothing in how the courier delivers.

## Waits were rounded up to a bucket's bound

2.2 s was shown as 5, and 11 s as 30. The buckets were the metrics' 28, and a percentile of one sample is its bucket's upper bound.
A mean for each bucket would be right for one sample, but not for two. The report now carries an HdrHistogram with three digits, and the metrics keep their buckets.
Refused updates had counted as waits "to be saved". Each sample now has one outcome, and only a saved write or a granted lock is a wait.

## Twenty callers timed out under "All is well"

A request counted only once it was answered. The leader now reports how long its longest waiter has waited, and status warns from 3 s on, which one frozen holder under the default lease does not reach.
Callers with a shorter patience never wait that long, so their time-outs are counted too. A request that only tries the lock (`wait_ms` 0) is left out.

## A backlog was older than its fault

Status gave 33 s when the fault was 21 s old. The leader had begun nine reigns in one term. Each logged the time since the last entry that it had *replayed*, while later ones were still on their way.
Replay then saw a wall clock that had moved less than that, took it for a wrong clock, and added its full allowance of 2 s.

The first idea was to change the rule in replay. That would have broken old logs: the times of queued updates follow from it, and later entries name those times.
A new field would have needed a new format for every reign. So the leader now logs a figure that the old rule reads rightly: within one term the time since its own last proposal, and
otherwise no more than its wall clock says, if the two differ by 20 ms at most.
