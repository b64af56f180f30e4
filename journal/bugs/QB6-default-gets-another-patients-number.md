# QB6. A default got another patient's number

**How it showed.** On MariaDB, 28 of 30 orders referred to another patient's weight.

**Who found it.** An independent check of delivery.

**Cause.** A batch's events ran after all its parts, unless a search of the routines found a use of the session. It did not read the columns' defaults.

**Fix.** [The code of two updates is never interleaved](../no-interleaving.md), which has the options and the cost.

**Test.** `SessionValuesTest`, and the case QB6.
