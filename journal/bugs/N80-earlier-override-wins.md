# N80. A node from an earlier override could win over a later one

**How it showed.** By reading. One node misses an override. A second override goes on from that node, while one that took part in the first is silent. When the silent one returns,
its terms are the higher in about half of all cases. It is then elected, and what was saved after the second override is lost.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** Each override leapt by a random number of terms, from the highest that it heard of.

**Fix.** Terms now leap to a hundred for each millisecond of the wall clock, if that is higher, and a random amount beyond. No log can know of an override that it missed, so only a clock can order the two.
With clocks that are wrong by more than the time between two overrides, the earlier may still win. Terms after an override have 15 digits.
A child that is split off after an override begins at entry 2^40 plus its term, since the earlier product would overflow. That belongs to format 5.

**Test.** `RestartGuardTest.anOverrideLeapsPastOneThatItHasMissed`.

An independent check saw the test fail without the fix, and then broke the fix with one clock an hour ahead at the first override: the silent node won, and an acknowledged update was gone with no alarm.
That was [N140](N140-fast-clock-lets-earlier-override-win.md). Since its fix and that of [N360](N360-overrides-in-mid-upgrade.md), no override reads a clock.
