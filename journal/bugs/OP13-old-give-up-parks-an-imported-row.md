# OP13. An old give-up parks an imported row

**How it showed.** An event was given up, and the database was later removed, changed and imported. The next update was parked as `ROW_CHANGED`.

**Who found it.** An independent check of the operator's tools.

**Cause.** After a give-up, the guard ignored the part that an update began from, since the row may never have got it. The fence still said so after the import.

**The fix.** That part counts if the row holds all of it. The update then began from the very row that it replaces.

**What was not done.** A flag on the update that says that its part was adopted. It needs a stored field, and the row gives the same proof.

**Cost.** None.

**Test.** The case OP13. Also `WholeFenceTest`.
