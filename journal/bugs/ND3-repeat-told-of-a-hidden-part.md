# ND3. A repeated patch told that a hidden part had existed

**How it showed.** A limited caller patched with `only`, and later repeated the patch without it. The answer named the hidden part, unless that had existed and been deleted since.

**Who found it.** An independent tester.

**Cause.** The hidden names came from the receipt, which loses the name of a deleted part.

**Fix.** Such a repeat names every hidden part, as a read does.

**Test.** `RightsTest`, and the case ND3.
