# A standby that was restarted after its promotion was not rewound

**How it showed.** The plan `failover` promotes a standby, and restarts it on the primary's address. No rewind began, and five databases waited for an operator, against P146.

**Who found it.** The promise check, with the seed 21037.

**Cause.** The fix of [QK16](../proof-of-a-fail-over.md) took any clean restart for a sign that the recovery might have been meant. No released version had that rule.

**Fix.** Only a recovery target in the settings is such a sign. It stays there through a restart, unless somebody removes it.

**Cost.** A deliberate recovery without a pause is undone if its target is removed, with a restart, before a node has looked.

**Test.** `ServerEpochTest.aPromotionShowsButACrashDoesNot`, and the plan.
