# N960. A database that was not seen to be empty passed for empty

**How it showed.** A table held a prescription, and its record said that the patient was never written. That followed `init` while a row policy hid the rows, and `database add --force` while the server was down.

**Who found it.** An independent check of the founding's look.

**Cause.** The look's query did not ask about policies, as every other read does. `--force` passed the finding about the contents with all others.

**Fix.** The look fails where a policy may hide rows, so `init` begins with an import. `add --force` looks too, and wants `--import` or `--empty`.
Marking the database as importing, as `init` does, was not chosen: on a running cluster that makes every entity's part unknown, and so refuses most HTTP reads, which nobody expects of `--force`.

**Test.** `WholeEffectTest`, `DatabasePasswordTest`, `DatabaseRecoveryTest`, the mutant `hidden-rows-pass-for-none`, and the case N960.
