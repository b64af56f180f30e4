# Callers, actors and the access log

**Problem.** In a trial, billing's certificate removed an allergy in a physician's name, two updates had the same time in an audit table, and no node knew who had read a note.

**Choice.** The node that ends a caller's TLS writes the certificate's name into the request. The leader copies it into the update's step, with the actor that the request names. All three then pass through the line, the backlog, a loan and a rewind without a path of their own.

| | bytes |
| --- | --- |
| in the log, without TLS and actor | 0 |
| in the log, for each update | 2, and 2 for each name, and the names |
| in a backlog, for each entry | the same |
| on the way to a stand-in store, for each write | 7 for the time, which it does not store |

**Not chosen,** by reasoning alone:

- An actor for each update of a shared commit. One lock would then show a record to several people, and the access log could name only one. So the Java client shares a grant only among the callers of one actor. A busy entity with many actors in one process loses the shared turn, and keeps its previews.
- A table of names, with a number in each step. It would save about ten bytes an update with TLS, and every snapshot, split and kept update would need the table.
- The names in a write's digest. Another server could then not repeat a write whose outcome is unknown.

**A wrong guess.** Each queue entry already had a time, by the commit clock, and `:time` was that at first. But that clock follows the fastest node and never goes back. One follower that ran an hour ahead for five seconds made every later `:time` an hour late. So an entry now has its leader's wall clock too, which costs a backlog two bytes an entry as a rule. It can go back between two updates, and only tokens give their order.

**The access log** is written where a shard answers, since every protocol, relay and detour passes there, and only there are the parts known that were really shown. Each line is JSON in ASCII, so no text can end it.
When its disk is slow or full, lines are dropped and counted. The alternative was to refuse requests, but then one node's full log volume would stop the shards that it leads.

**MariaDB** has no literal with a zone, so `:time` is UTC without one. A `TIMESTAMP` column needs `CONVERT_TZ(:time, '+00:00', @@time_zone)` unless the server is on UTC.
