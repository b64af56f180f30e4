# CL7. A command exited 0 without writing

**How it showed.** `patch -hkQ7x2a` printed its help and exited 0. So did an `edit` whose command had `-h`.

**Who found it.** An independent check of the clients.

**Cause.** The parser takes such a key for `-h` with further options, and then checks nothing else.

**Fix.** For every command, help and the version exit 0 only if nothing else was asked for. Otherwise they are printed, and the command exits 2.

**Cost.** `fencepost patch KEY --help` now exits 2.

**Test.** `OperatorCommandsTest.aCommandThatDidNothingExitsWith0OnlyIfItWasAskedForHelpAlone`, and the case CL7.
