# V22. A short time for keys let a client's own retry run again

**How it showed.** By reading. No promise may depend on a setting, but the Python and TypeScript clients repeat a keyed patch for up to an hour, and `idempotency_key_millis` could be 1.

**Who found it.** An independent reader of the documents.

**Cause.** A key has no date, so a leader cannot tell a forgotten one from a new one.

**Fix.** A node raises a value below two hours to that, and logs it. The simulator, which makes its settings itself, still uses short times.

**What was rejected.** A refusal would keep a node with an older file from starting. Letting each copy state its age would change three protocols, and would not cover a copy that the network holds up.

**Cost.** Such a cluster keeps more receipts.

**Test.** `NodeConfigTest.noSettingLetsAKeysReceiptEndWhileAClientMayRepeatItsCall`.
