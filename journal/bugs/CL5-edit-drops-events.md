# CL5. `edit` dropped events

**How it showed.** A command printed a part and a charge. `edit` saved the part, dropped the charge, and exited 0.

**Who found it.** An independent check of the clients.

**Cause.** It read `parts`, and ignored every other field.

**Fix.** Whatever else the command prints must be as it was given. So further fields are refused, and so is another `version`.

**Cost.** A command that prints a version of its own is now refused.

**Test.** `OperatorCommandsTest.editRefusesWhatItWouldNotHeed`, and the case CL5.
