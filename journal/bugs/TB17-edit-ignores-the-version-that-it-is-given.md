# TB17. `edit` ignored a stale version

**How it showed.** A record was saved to a file, updated by another, and given to `edit`. That undid the other's update, and exited 0.

**Who found it.** An independent check of the connectors and clients.

**Cause.** That of [CL5](CL5-edit-drops-events.md).

**Fix.** That of CL5.

**Cost.** That of CL5.

**Test.** `OperatorCommandsTest.editRefusesWhatItWouldNotHeed`, and the case TB17.
