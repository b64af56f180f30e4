# JO7. Two restarts beside a dead node were said to take too long

**How it showed.** Some ranges saved nothing for over 11 s, against a limit of 10, on a machine whose load passed 300.

**Who found it.** The plan `notes` of the check of the promises.

**What was tried.** It did not repeat. With three shards on four cores and a light load, one node was killed, and the other two were killed and started three times. All shards saved 3.7 to 4.8 s after the ports had opened. The JVMs took 4.5 to 7 s before that, so slow starts may explain the report. The plan itself was not run again, and nothing was changed.
