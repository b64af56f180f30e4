# QU1. Correcting a typing mistake raised a false alarm

**How it showed.** A table rejected a mistyped part, and an update with an event and a correction followed. After `reconcile --keep part`, status said that the database had gone back, although it had lost nothing. That alarm also kept the next fail-over from being rewound unasked.

**Who found it.** An independent check of a hospital's daily work.

**Cause.** The repair cannot go past the update with the event, so it gives the database the mistake's token without its value. The courier then offered the mistake, which was still queued. The database answered that it had that token with another value, and the courier took that for a token that someone else had used.

**Fix.** A repair logs what it passes over before it writes. Another value under such a token is what the repair meant to leave, so it raises no alarm. That holds for every step and reason of `reconcile` and `resync`, since all note their runs in one place.

**Cost.** One read of the entity's notes, and only after such an answer.

**Test.** `TakenTokenTest.oneThatARepairHasPassedOverRaisesNoAlarm`, and the case QU1.
