# N126. The nodes that a replica waits for were named in any order

**How it showed.** `RestartGuardTest.aDiskThatNamesNobodyElseMustHearTheVotersOfTheCharter` failed in a full run of the suite, having passed in the one before.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The fix of R5 kept the charter's voters in a `Set.copyOf`, whose order differs from one JVM to the next.

**Fix.** They are sorted, and so are the nodes that an override has not heard. It costs nothing.

**Test.** The test that failed, which is unchanged.
