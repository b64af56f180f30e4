# N540. A long number in a mapped field's name stopped every node

**How it showed.** By reading, and then on real processes. A column was mapped to `/codes/1255670000`, as for a code of a medical terminology. After `fencepost import` of one row, none of the three nodes answered.
With `/codes/22298006`, a row became 22 million nulls and one value. And a row whose columns were mapped to `/dose/1` and `/dose/x` lost the first of them on its way into a part, and so passed for one whose columns disagree.

**Who found it.** An independent check, by reading.

**Cause.** To read a row back, its columns are joined into a part. Every number in a pointer was taken for an index, and its array was filled with nulls up to it. A name beside an index replaced the whole array.

**Fix.** One field may put at most 1,000 nulls in front of itself. A larger number is a name, and so is an index that has a name beside it. Writing has always taken both spellings, so parts that were adopted earlier stay good.
The cost is that a column which is really mapped to an element beyond 1,000 is now adopted as a member of an object.

**Test.** `FieldsTest.aLargeNumberInAPointerIsAName`, `FieldsTest.anIndexBesideANameIsANameToo`, and the case `N540-number-in-a-pointer-stops-nodes`.
