# N101. `edit` cannot change a part that has an escape of half a surrogate pair

**How it showed.** A part with `"\ud800"` was saved over HTTP, as JavaScript writes a text that was cut short. Since [J5](J5-lone-surrogates-merge-keys.md),
an `edit` of another field was refused as not Unicode.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The command parsed the escape, and wrote the bare character again.

**Fix.** `edit` and `patch` write it as an escape. It costs one pass over the text.

**Test.** `OperatorCommandsTest.editKeepsAnEscapeOfHalfASurrogatePair`.

An independent check read the change, and found no fault.
