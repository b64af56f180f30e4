# TC18. An adoption undid a saved null

**How it showed.** A drug was stopped while its column was unmapped. Adopting the column brought the drug back.

**Who found it.** An independent check of the operator's tools.

**Cause.** A field that is `null` counted as missing.

**Fix.** It counts as a value, unless the part is still as it was imported.

**Cost.** Such an entity is listed for an operator, unless its digest shows that someone has changed the column.

**Test.** `AdoptedColumnsTest`, and the case TC18.
