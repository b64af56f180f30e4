# QB10. A shared statement mixed up the settings of triggers

**How it showed.** All 30 audit rows named another clerk or none.

**Who found it.** An independent check of delivery.

**Cause.** As in [QB5](QB5-after-trigger-gets-another-patients-number.md). The settings were compared only after the statement, and the trigger had cleared its own by then.

**Fix.** [The code of two updates is never interleaved](../no-interleaving.md), which has the options and the cost.

**Test.** `SessionValuesTest`, and the case QB10.
