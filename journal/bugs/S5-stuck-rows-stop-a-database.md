# S5. Four stuck rows stopped a whole database

**How it showed.** Four busy rows were locked when a new leader began. None of 100 other entities' updates arrived in a minute.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Entries without a verdict stayed in the courier's hands, and at 8,000 it read no more.

**Fix.** Such an entity is set aside with nothing in hand. After 10 s it is parked, and it goes on by itself once it can ([updates that get
stuck](../stuck-updates.md)). A batch that meets a locked row waits for 1 to 1.5 s, and no other does for the next 10 s.

**Test.** `StuckEntitiesTest`, `StuckUpdateTest`, and the mutant `stuck-entries-kept-in-hand`. The case `S5-stuck-rows` says `gone`: all 100 others
arrived.
