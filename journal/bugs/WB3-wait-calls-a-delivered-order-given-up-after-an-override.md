# WB3. A wait called a delivered order given up after an override

**How it showed.** An entity's order was given up, and the next was delivered and went with two disks. After the override, its wait said `given_up`.

**Who found it.** An independent attempt to break earlier fixes.

**Cause.** The link from the given-up update to the first one after the leap was taken to say that nothing lay between them.

**Fix.** For a version that may have been lost, only a noted run counts, and none that spans a leap.

**Cost.** None.

**Test.** `WaitingTest`, and the case WB3.
