# S7. An importing database that was away blocked the others

**How it showed.** Every entity without a part for that database was refused, reads too, whichever databases the request named.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The node could not tell whether there was a row to adopt, and a record could only be whole or refused.

**Fix.** A caller that opts in goes ahead, and is told which parts are unknown. The Java client opts in. Other callers still get `BUSY`, and never a
record that looks whole ([unknown parts](../unknown-parts.md)). The protocol gained a flag, a list and the code `UNKNOWN_PART`. The first 2 s of an
outage are still waited out.

**Test.** `UnknownPartsTest`, `ImportOutageTest`, and the mutant `away-database-waited-for`. The case `S7-importing-database-down` says `gone`: the
update was saved.
