# WB5. An event runs without the imported row that a restore took

**How it showed.** The charge was never booked, and its wait said `applied`.

**Who found it.** An independent check of the operator's tools.

**Cause.** That of WB1.

**The fix.** That of WB1. Under the alarm, an event also waits for an imported row that differs. In the seconds before the alarm it waits only for one that lacks a value.

**Cost.** That of WB1.

**Test.** The case WB5. Also `EventStatementsTest`.
