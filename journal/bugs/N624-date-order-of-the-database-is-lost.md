# N624. Day and month were swapped

**How it showed.** A PostgreSQL database was set to `ISO, DMY`. A statement that was given `04/01/1990` stored the first of April, where the database's own sessions store the fourth of January.

**Who found it.** An independent tester of the clients and connectors, on real processes.

**Cause.** The driver sets the style of dates when it connects, and the server then passes over what is set for the account or the database.

**Fix.** Each session looks that setting up, as it does the time zone, and takes its order. It costs nothing. Dates that were stored before are not corrected.

**Test.** `WholeEffectTest.aStatementReadsADateInTheOrderThatIsSetForTheAccount`, the mutant `date-order-lost`, and the case N624.
