# D20. Verify said "agrees" of a table that lacked every row

**How it showed.** With all 10 updates parked as rejected, verify ended with "agrees with the coordinator" and exited 0.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Parked entities did not count against agreement.

**Fix.** They have their own last line, the field `held_back` in the JSON, and exit code 4. Resync retries them, which makes them look as if they lagged, so it waits up to 10 s to see them arrive, and otherwise exits 4 too. Scripts that took 0 for granted beside parked updates now get 4.

**Test.** `GuideExamplesTest`, and the case D20.

An independent check took the fix out and saw `GuideExamplesTest` fail on both servers. It read the wait for retried updates, and found no fault.
