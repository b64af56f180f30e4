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

## What it gave

These are single runs of the peak on a virtual machine of 32 cores. Each figure is the p99 of the busiest database's lag in one second, in ms.

| the stand-ins' files | cores stolen | the median second | the worst second |
| --- | --- | --- | --- |
| in memory | 0.5 | 24 | 49 |
| on the disk of the three nodes | 1.1 | 49 and 57 | 175 and 84 |

With the usual beat, the p99 of a whole run on the shared disk had been 130. In a run that lost four cores, the lag was hundreds of milliseconds with either beat.
The other 27 databases get too few writes for a shorter beat, and lag as before.
