# LB8. A restore took an unsplit parent for its child

**How it showed.** By reading. Of several data folders, one had stopped before a split, and none of the others held the child. The restore would have brought the child's keys back as of that stop, without a word.

**Who found it.** An independent check of the engine in the field.

**Cause.** Any copy whose range had a key counted for that key.

**Fix.** A copy counts only up to the first border that a better copy shows, or at which the charter gives a child to other nodes. The restore then refuses, and names the child's nodes. The charter alone does not count against a node that is to hold the child, or a sole survivor that stopped during a split could not be restored.

**Cost.** None.

**Test.** `BestCopiesTest`, and the case LB8.
