# TC8. An event made an unadopted row pass for absent

**How it showed.** While an importing database was down, an entity with a parked charge had neither its part nor a note that it was unknown.

**Who found it.** An independent check of the operator's tools.

**Cause.** Two of three places took the token of an event for a part.

**Fix.** All three ask `RecordDraft.isPart`.

**Cost.** None.

**Test.** `UnknownPartsTest`, and the case TC8.
