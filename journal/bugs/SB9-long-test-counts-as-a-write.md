# SB9. A test of over 1 KiB counts as a write

**How it showed.** A caller that may only read a part tested its list of 60 diagnoses, and got `FORBIDDEN`. With 10 it passed.

**Who found it.** An independent check of the clients and connectors.

**Cause.** `Operations.onlyTest` does not parse long operations on the shard's thread, and the rights take its guess for the truth.

**It is open.** The check of the request should decide this once, off that thread, and `Call` should carry the result. No fix has been tried yet.

**Test.** The case SB9 is expected to fail.
