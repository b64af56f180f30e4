# ST6. Rejected updates hold up valid ones

**How it showed.** MariaDB rejected 40,000 charges that came in twenty seconds, each for another entity. Of 50 valid charges beside them, 38 took over 15 s.

**Who found it.** An independent check under load.

**Cause.** Each rejection takes at least a transaction of its own, and the valid updates queue behind those.

**What failed.** Halving a batch sends each write about eleven times if all are rejected. So we tried going singly once rejections came close together. In one run on a busy machine, about 500 entities were parked a second, and 48 of the 50 were late. That was taken out again.

**Fix.** Once more than one write in 32 is refused, a batch is sifted. One transaction runs up to 256 entities' next writes, and rolls back to a savepoint after each. The refused get their verdicts, and the others are then committed together.
Committing from within that transaction would have meant undoing what the guard and the tokens remember, so it commits nothing.

**Measured.** Each row is one run of the case, with three nodes and MariaDB on four cores.

| build | the longest wait of a valid charge |
| --- | --- |
| before | 46 of 50 had not arrived after 40 s |
| each batch finds out for itself that it should sift | 13.8 s, and 17.5 s in a second run |
| a batch also sifts if the last sifting paid | 10.9 s |

**What remains.** A rejection still takes two round trips, so a larger flood or a distant server would delay valid updates again. An ordered database is not sifted, since a verdict there may depend on the writes before it.

**Test.** `ManyRejectionsTest`, and the case ST6.
