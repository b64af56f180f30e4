# DB5. A trigger's change was overwritten within a batch

**How it showed.** A trigger isolated a room-mate, whose update in the same batch undid that with no alarm.

**Who found it.** An independent check of the connectors.

**Cause.** All rows were judged once, before any was written.

**Fix.** Each row is read again when its turn comes. If it has changed, the batch is halved until that update is judged afresh. [The design](../batches-in-succession.md) has what else was tried, and the cost.

**Test.** `SerialEffectsTest`, and the case DB5.
