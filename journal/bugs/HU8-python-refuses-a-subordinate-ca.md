# HU8. Python refused a subordinate CA

**How it showed.** A folder that the nodes and the command accepted gave `NO_QUORUM` in Python.

**Who found it.** An independent check of setting up by the manual.

**Cause.** OpenSSL wants a chain to end in a root, unless it is told otherwise.

**Fix.** The client trusts `ca.pem` whoever signed it. It also heeds `FENCEPOST_TLS`, as Java and the command do.

**Cost.** None.

**Test.** The case HU8.
