# V28, V35. `check` and `reconcile` kept the weaker of two sentences

**Who found them.** An independent reader of the documents.

| | how it showed, and its cause | fix |
| --- | --- | --- |
| V28 | `check` made a new database's fence, since it read a page of rows as `add` does | Its request says that nothing may be made. It still finds rows and tokens |
| V35 | `reconcile --keep part` left a conflict parked, since a node goes past a part with events only for a decision | The command commits the newest part as a decision |

**Cost.** A node of an earlier version still makes the fence in a check.

**Test.** The cases V28 and V35.
