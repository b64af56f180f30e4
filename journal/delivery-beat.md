# A shorter beat for busy databases

## The problem

At the peak the busiest database lagged by 75 ms at the median and by 130 at p99, against a target of 50. An update waited up to 100 ms for its courier's beat, and then for a mark and its batch.
The beat is there because each batch costs the database a sync. But that database got 540 writes in each batch from a node, and the others 120.

## The options

| option | result |
| --- | --- |
| A beat of 30 ms for every database | It overloaded the 28 stand-ins, and the lag grew |
| A beat of 25 ms for the busiest alone, set by hand, with no disk | 24 ms at the median, and 56 at p99 |
| **The shortest of 10, 20 and 50 ms that leaves 80 writes in a node's batch, while answers take at most two beats** | It needs no setting, and a slow database keeps the usual beat |
