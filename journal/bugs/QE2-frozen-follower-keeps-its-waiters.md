# QE2. A frozen follower stopped a busy entity

**How it showed.** Twenty callers waited for one entity through a follower, which froze. A client at the leader then saved nothing for 26 s. An independent check of the clients showed it on real processes.

**The cause.** The leader granted each lock that the follower had passed on, and waited a whole lease for each.

**The fix.** A node that passes a lock on gives its name. When the leader's node finds it silent, which takes 1.5 s, its locks stop waiting. That holds for any number of clients, named or not. [The fix of QE1](QE1-a-lease-for-each-waiter.md) covers a single client too.

**The cost.** If that node was only slow, it sends the locks again, and they lose their places.

**The test.** `PassedOnLocksTest`.
