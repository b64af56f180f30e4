# D9. One entity's key made verify and resync fail for ever

**How it showed.** With one key that MariaDB's key column could not hold, resync exited 1 with 900 of 1,000 rows restored.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** That key failed every read that named it, and so its whole page.

**Fix.** Such a key reads as having no row, and reads go around a row that cannot be read. This came with the fixes of
[W2](W2-import-corrupts-binary-columns.md) and [S4](S4-one-update-stops-a-database.md), and costs nothing more.

**Test.** `KeyColumnTest.aKeyThatTheColumnWouldChangeIsRejectedAndHasNoRow` and `StuckUpdateTest.aRowThatCannotBeReadKeepsNoOtherFromBeingRead`. The
case `D9-one-key-blocks-resync` says `gone`: all 1,000 rows are back, and resync exits 3.
