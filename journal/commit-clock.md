# The commit clock

## The problem

Different shards' updates were merged by their leaders' wall clocks. Dependent steps are some milliseconds apart, so a clock that was 50 ms ahead parked a valid history (DC4).

## What was chosen

Each node has a clock that starts at its wall clock, runs by the monotonic one, and leaps forward to any later reading that it hears of. It swaps readings with every member twice a second.
A peer's answer is a floor for that peer's clock from then on, less a drift of one in 5,000. An update that may have to go in order is acknowledged only once all floors have passed its time. So whatever its caller commits next has a later time, on any node.
The uncertainty is about one call between nodes, and a commit takes a round trip and a sync.

- A node that has just started proposes nothing for a SQL database until it has asked its peers, or for three seconds.
- The log keeps the latest reading. A leader whose clock is behind that leaps past it, so a restart of all nodes with earlier wall clocks keeps the order.
- The reading travels in the field that had the wall clock's microseconds, as a difference. An older replica understands it while that is under 35 minutes, so no format changed.

## The options

These were ruled out by reasoning, and not built.

| option | why not |
| --- | --- |
| The merger corrects each loan by its lender's offset | A backlog's times are those of earlier leaders, and wall clocks jump |
| One node gives the time | It needs an election, and the change of node needs this same protocol |
| Callers carry a logical time | Two programs that talk to each other by other means would lose it |
| An alarm about skew | It mends nothing |

## What remains

A peer that has been silent for three seconds no longer counts. If it still leads a shard, it gets the time through a third node, and may be two calls behind.
Only the acknowledgement waits. A read, the repeat of a request, or a leader that steps down can tell of the update sooner, by at most that uncertainty.
