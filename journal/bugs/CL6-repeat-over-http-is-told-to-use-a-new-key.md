# CL6. A repeat over HTTP was told to use a new key

**How it showed.** The Java client saved a keyed charge. The same text, repeated over HTTP, was refused as `REQUEST_REUSED`.

**Who found it.** An independent check of the clients.

**Cause.** HTTP drops the space between JSON's tokens before the receipt's digest is made, and the other protocols do not.

**Fix.** The receipt of a keyed patch with such space also keeps the digest without it. The first digest stays as it was, since a leader of an earlier version would otherwise refuse an exact repeat in the middle of an upgrade.

**Cost.** Nine bytes in such a receipt, and further passes over each keyed patch. A receipt from before the upgrade has only the first digest.

**Test.** `ReceiptsTest.aKeyedPatchIsTheSameHoweverItIsLaidOut`, and the case CL6.
