# AC5. An override took back a part that its log had

**How it showed.** A new allergy was given up, and a later order was delivered. After an override, or a restore, the record had the allergy from before, although the surviving log had the new one.

**Who found it.** An independent check of the latest fixes.

**Cause.** The import took a row for newer if its token was higher. An event raises the token and leaves the data.

**Fix.** A row that is read now carries its data token, from a give-up until the next part. If that is below the token of the part's value, the record keeps the value and adopts only the row's token. So the next update follows the row, and waits and `verify` still find the give-up. Mapped tables and the ready-made table had the data token already. The fence of own statements and the stand-in store now keep one too.

**What was dropped.** Logging the part's own value as adopted needs no new format. But the value would then bear the row's token, under which no give-up is listed. The list of give-ups cannot decide alone either, since it does not show whether a lost past wrote a later part.

**The rest, fixed in format 9.** A fence that noted no data token could not tell, and its row was adopted as before. That was so if an earlier version delivered the give-up or a later event, and for own statements and stand-in stores after a repair that moved only the token.
Such a repair now keeps the data token, as it did for mapped tables. A give-up now says in the log that its fence can be believed. If the part's give-up does not say so, or the fence has no note, and the row is ahead and differs, the part stays unknown.
`reconcile` does not work on an unknown part, so the operator decides with `import --keep-part` or `--keep-row`.

**Cost.** Such an adoption needs format 8, and the part is unknown until the upgrade is finished. A stand-in store does one more look-up for each row that is read with its value, and for each entity that gets a write other than an update with a part.

**Test.** `RestoredTest.aRowWithOlderDataGivesThePartOnlyItsToken`, `TargetConformance.tellsHowOldItsDataIsFromAGiveUpUntilTheNextPart`, `OnceTest`, `UndatedRowTest`, `TargetConformance.aRepairThatMovesOnlyTheTokenLeavesTheDataAsOldAsItWas`, and the case AC5.
