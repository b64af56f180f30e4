# JT4. A pause waited for a node that was named as stopped

**How it showed.** The case N310 could no longer tell, because its frozen batch timed out before `pause --stopped` returned.

**Who found it.** A run of all cases.

**Cause.** The command's roll call waited 5 s for each silent member.

**Fix.** A member that is named as stopped gets 1 s. It is still asked, so that one which runs after all can confirm the pause.

**Cost.** None. A frozen node that is among `--endpoints` is still waited for in full.

**Test.** The case N310, which says `gone` after a freeze of 5.5 s.
