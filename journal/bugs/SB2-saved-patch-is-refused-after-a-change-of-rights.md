# SB2. The repeat of a saved patch was called refused after a change of rights

**How it showed.** A charge was saved under a key, and the certificate's rights were narrowed. The repeat was refused as `FORBIDDEN`, which says that nothing was written.

**Who found it.** An independent check of the clients and connectors.

**Cause.** The rights are checked before the receipt is looked at. The clients call such a refusal unknown if the patch has the caller's key, but their lists lacked the new code.

**Fix.** All three lists have it.

**Not chosen.** Answering from the receipt first would tell a caller without the right how a test of that part had ended.

**Cost.** A first try that is forbidden is unknown too if it has a key, with the refusal as its cause.

**Test.** `OutcomeTest`, the tests of outcomes in Python and TypeScript, and the case SB2.
