# QB1. A locked pulse held up moves behind own statements

**How it showed.** A move to a free bed waited 20 s, for as long as another patient's row was locked.

**Who found it.** An independent check of delivery.

**Cause.** Two pieces of code judged what is tied. Lanes compared the digests in the fence. Whatever had to pass a stuck update read the department's rows instead, and own statements show none, so every update counted as tied.

**Fix.** Both now ask the digests. A row is still read for an entity that has no digest, for an operator's repair, and for a tying field that is only a piece of its column.

**Cost.** Tying by the whole column would have ended that reading too. It was rejected, since every change of a part that is stored in one JSON column would then be tied.

**Test.** `PrecedenceTest`, and the case QB1.
