# F3. A failure did not explain itself, and hid all later modules

**How it showed.** On a small machine, `./fencepost test` stopped at the first module that failed, and on any machine at a failure of the models or of the checker's own tests.
The nodes' logs stayed in files, and most tests could wait for ever.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Maven does not begin a module after one that it depends on has failed. No default time limit was set.

**Fix.** Every machine now tests through `.ci/side-by-side`, a small one with one module at a time. A run with further arguments goes on after a failed test.
`.ci/failures` then repeats each failure from the reports, and fails the run. In `cli`, `NodeLogs` adds to a failure the end of every log in the test's temporary folders,
and `TestCluster` adds the status. `BenchMachinesTest` and `RealDatabaseRunsTest` keep the output that they used to discard.
A test without a `@Timeout` fails after ten minutes, with a dump of all threads. It runs on a thread of its own, because an interrupt does not end `join()`.
The TypeScript tests get a quarter of an hour. Classes run in alphabetical order, and in `cli` still in the reverse. No test's checks changed, and the product pays nothing.

**Test.** By hand: one test that waits in `join()` and one that fails, run with `-Dtest.limit=3s`. Both were reported, with the logs, the status and the dump, and `.ci/failures` exited with 1.
