# AE2. Plain schemas were ordered

**How it showed.** One locked row held back all patients of a table whose audit trigger ended in `RETURN r`. With a serial key, even `independent_entities` did not help. A statement that cut the key once, and also replaced something in a phone number, did the same.

**Who found it.** An independent check of the fix of AB3 and AB5, which had caused it.

**Cause.** Every trigger could replace the row, although the server ignores the result of one that comes after it. And every `REPLACE` or `SUBSTR` of a statement counted as a cut of the key.

**Fix.** Only a trigger before or instead of the write can alter the row, and a replaced row is only ever a doubt. Only a cut that mentions the key counts.

**What remains.** Some harmless schemas are still ordered until their entities are declared independent. One is a table with a policy that reads a cascading child, even if the policy is for another role.

**Test.** The case AE2. The search has since been [deleted](../declared-ties.md), and `OrderNeededTest` shows that all code ties unless it is declared.
