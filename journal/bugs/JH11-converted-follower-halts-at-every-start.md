# JH11. A converted follower halts at every start

**How it showed.** A node had returned from an override, and was converted before it had dropped its old entries. It halted on the leader's entries, and had to be emptied. This was not reproduced on real processes.

**Who found it.** It was stated with the conversion.

**Cause.** An entry that contradicts a committed one counted as a broken invariant, which leaves the replica as it is.

**The fix.** If that entry's term has leapt, an override has given the follower's entries up. The replica is then marked as damaged. After any other contradiction this copy may be the true one, so it is kept.

**Cost.** The node still stops once, as for any damage. Its next start rebuilds the replica.

**Test.** `DamageTest`, with `ReplicationTest` for the contradiction. It has no case.
