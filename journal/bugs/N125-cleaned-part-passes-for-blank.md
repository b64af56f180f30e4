# N125. An adopted part whose replaced value was cleaned away passed for a blank one

**How it showed.** `ReplacedPartsTest` failed in a full run of the suite: a record had forgotten that its part began as the database's own row.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The second fix of [D1](D1-import-whole-part-deletes-rows.md) lets a part with neither value nor token count as none. The cleaner empties the values that later changes replace, and so made such a part of an adopted one.

**Fix.** The cleaner notes in the part that it was adopted as it drops the value. It costs two bytes in place of that value. No released version had either rule.

**Test.** `ReplacedPartsTest.droppingAReplacedValueKeepsWhetherItsPartWasAdoptedOrBlank`, and the test that failed, which is unchanged.
`RecordModelTest` failed in the same run. Its model still took every part without a token for adopted, even one without a value, which is what D1's fix ends. That one line now follows the new rule, and its comparisons are as exact as before.
