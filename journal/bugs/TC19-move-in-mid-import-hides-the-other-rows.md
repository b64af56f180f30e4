# TC19. A move in mid-import hid the other rows

**How it showed.** The mapping moved to an empty table before the import had ended, and 9 of 10 patients read as absent.

**Who found it.** An independent check of the operator's tools.

**Cause.** `database set` guarded an import only against the loss of `read` and `keys`.

**Fix.** It refuses that move, unless the present table is seen to hold nothing. A renamed table may still be followed.

**Cost.** A table that was named by mistake is left with `--empty`.

**Test.** `FenceMoveTest`, and the case TC19.
