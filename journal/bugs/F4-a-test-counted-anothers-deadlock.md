# F4. `DeliveryTest` counted another test's deadlock

**How it showed.** It failed on PostgreSQL whenever `OutageTest` had run before it on the same server.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The test was wrong. It demanded that the server had never counted a deadlock, and `OutageTest` makes one on purpose. The order of classes was that of the file system.

**Fix.** It now demands that the count has not changed. Before each reading it ends all other sessions, because a session may report its deadlocks only as it ends.
That is stricter than before, when a deadlock of its own couriers could have gone unreported. Classes run in alphabetical order (F3). The product is unchanged.

**Test.** `mvn -pl targets -am test -Dtest='OutageTest,DeliveryTest'`.
