# What a resync answers for

## The problem

A resync opens [the barrier](barrier.md) and makes losses final. It did both for whatever stood at its end. So it answered a loss that came behind its sweep (SE3), and missed one that nobody had noticed yet because of a pause (SE2).

## The rule

A resync answers for the losses from before its beginning, and for no others.

- It begins in every shard with a look at the witnesses, and then logs its id. The lost ones are dismissed under an alarm, so all that remain are sound.
- A record that dismisses a lost witness voids all ids.
- Each page reads its rows, then the witnesses, and restores only while its id stands. A loss that the rows show is then either old, or shown by a witness too.
- Its end answers the alarm only if the id still stands. Replay judges that, so no alarm can slip in between.

Tied updates go on after that answer. So while it stands and every witness is sound, a rewind sends nothing: what the resync has left would come after later updates. `reconcile` therefore no longer advises one.

## The other options

None was built.

| option | why it lost |
| --- | --- |
| Name the alarms from before the sweep | The sweep may itself raise the alarm, for an old loss that no witness shows |
| Look only at the end | The sweep would have made the new loss final by then |
| List the left rows' updates as lost | After `--only-fence-lost` they are not |

## What is left

If the database goes back a second time while a left row is unsettled, the rewind for that loss also sends the row's older updates, late. `reconcile` still asks about a rewind only once.

## Stored data

`QueueControl` has `resync_begins` and `resync_ends` in place of `resynced`, and `QueueImage` has `resyncs`.
