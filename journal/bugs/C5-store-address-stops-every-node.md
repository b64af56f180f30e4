# C5, G16. One mistyped store address stopped every node, for good

**How it showed.** After `database add lab lab_db:7500 --force`, every node stopped, and again at every start.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** gRPC refuses a host name with `_`, and the check of a description did not.

**Fix.** Such an address was already refused, and a listed one counted as a database that is down. But each later change of the charter checked the whole list, so one such database blocked every change except its removal, and two blocked that too.
Now only a new or changed description is checked, and closing a database is no change. It costs nothing.

**Test.** `ChartersTest.norIsThatOfAStoreWhichCanStillBeClosedAndRemoved`, and `StoppedByEarlierVersionTest.addressesThatItCouldNotUseAreOnlyUnreachableAndCanBeTakenOut`. `lab/cases/run C5 G16` says `gone`.

An independent check saw `ChartersTest` fail without the fix, and found no fault by reading.
