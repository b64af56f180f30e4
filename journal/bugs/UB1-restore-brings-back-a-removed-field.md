# UB1. Keeping a row brings back a removed field

**How it showed.** `read` gave a whole JSON column. A drug that had been removed came back after a restore, and `--keep row` wrote it into the row.

**Who found it.** An independent check of the fixes to repairs.

**Cause.** The fix of [DC9](DC9-keep-row-erases-unmapped-fields.md) took every field that `read` does not give for unmapped.

**The fix.** `ReadScope` goes by the statements. A field stays if they show that `read` gives only some, and goes if they show that it gives what was stored whole. Otherwise the row is refused. The values alone cannot tell. A plain column of a view that picks fields from a whole `:value` is still taken for the whole part.

**Cost.** A `read` that calls a function may have to be rewritten before a restore can finish.

**Test.** The case UB1. Also `RowOverlayTest`.
