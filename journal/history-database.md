# The history database

**Problem.** Nobody could ask who had changed a part, or from what, and a warehouse got only the updates that named it.

**Choice.** The leader adds the history database to each update, with one event for the update's parts and one for its events (`Chronicle`). From there on it is a database like any other, so the fence, the backlog, the rewind and a restore needed nothing new. The target turns the two events into one row.

**Not chosen,** by reasoning alone:

- Making the row at replay, from the step that is logged anyway. The log would not grow. But a kept update is read back from the log alone, which has no names of databases.
- One event, with `:value.parts` and `:value.events`. The target would parse and spell each value again, and could reject one that its own database has taken. Two events are bound as they are, into columns of text.
- Rows without values. They would not say what an allergy was before it was removed, and would be no feed.

A caller can name the history database in a wait, but can send it no part or event. A rejected part would park the entity there, and so keep its later updates out of the history.

**Limits.** A write may have 3 MiB, so that a turn with each value twice is no larger than one without a history could be. Each row is one `INSERT`.
