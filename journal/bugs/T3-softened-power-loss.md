# T3. MariaDB's simulated power loss had been softened

**How it showed.** Taking out Fencepost's own extra sync went unnoticed by every fault test. And in two runs MariaDB could not parse a sound trigger,
for no known reason.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The power loss spared the tables' files, and no test had a rival courier ask between a commit and its sync. The trigger is [a fault of
MariaDB's](../bugs.md#mariadb-could-not-parse-a-sound-trigger), which a killed statement sets off.

**Fix.** Unsynced writes to the tables [are lost again](../bugs.md#mariadb-did-not-survive-a-power-loss), in blocks of 4 KiB. Only each table's first
page is not torn, since MariaDB cannot always repair that. MariaDB's fault remains. It is an outage that loses nothing, and its message names the
cure. It costs nothing.

**Test.** `MariaDbPowerLossTest`, with the mutant `stale-answered-before-sync`, and
`OutageTest.aTriggerThatMariaDbKeepsAsBrokenIsAnOutageThatNamesItsCure`. It has no case.
