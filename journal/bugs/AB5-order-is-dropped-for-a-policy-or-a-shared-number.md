# AB5. A policy, a shared number or a replaced parameter went unordered

**How it showed.** After a pause, updates were parked or had no effect. A row policy read what other entities wrote, `request/7` and `result/7` both named row 7, or an `INOUT` parameter replaced the key.

**Who found it.** An independent check of the connectors.

**Cause.** The search did not read policies, took every key without its prefix for the key, and looked for assignments only in the caller.

**Fix.** The policies of written and of read tables are followed like triggers. A table whose rows change is a doubt if the key reaches it in two spellings, and each event that cuts the key counts as another. A procedure that assigns the parameter with the key is a doubt if a routine calls it. A variable that hides the parameter is no longer the key.

**What failed.** Comparing only the spellings would miss two prefixes of one length. Doubting every cut would order a plain pair of `write` and `delete` statements.

**What is left.** That is [AB11](AB11-one-statement-cuts-two-keys-to-one-row.md).

**Cost.** Two events of one kind of entity that cut its key and change one table now order their database. A routine is read once for each event that calls it.

**Test.** The case AB5. The search has since been [deleted](../declared-ties.md), and `OrderNeededTest` shows that all code ties unless it is declared.
