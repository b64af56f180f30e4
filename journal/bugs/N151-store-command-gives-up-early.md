# N151. `fencepost store` gave up on a running store after five seconds

**How it showed.** On a crowded machine, where each command took some twenty seconds, `StoreCommandTest` saw `store write` exit 1 with no verdict, although the store ran. Its stderr was not kept, so the cause is inferred.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The command used a courier's deadline of 5 s. A courier tries again, but the command does not, and its only call also loads all the classes of the transport.

**Fix.** The command waits 30 s. A frozen store is therefore reported later. A refused connection still fails at once.

**Test.** `StoreCommandTest.writeWaitsLongerForItsVerdictThanACourierWould`. In the same run `crashesUnderLoadLoseNothingAnsweredAndLeaveNoFilesBehind` did not reach its count within a minute. That was not reproduced, and the test is unchanged.

An independent check read the change, and found no fault.
