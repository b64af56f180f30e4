# DC7. An accepted loss was called `applied`

**How it showed.** After `database lost --accept`, a repeat of the lost charge said `delivered: true`.

**Who found it.** An independent review of the manual's caveats.

**Cause.** Accepting deleted the only record of the loss.

**Fix.** An accepted loss moves to a list that waits read and locks do not.

**Cost.** Accepted losses stay on disk until their database is removed. None can be accepted in the middle of the upgrade to format 8, and those accepted before it are gone.

**Test.** `FatesTest`, `WaitingTest.noLossIsAcceptedWhileSomeReplicaWouldForgetIt`, and the case DC7.
