# TB20. A quiet procedure hid a cancelled wait

**How it showed.** A charge counted as applied while the synchronous standby lacked it.

**Who found it.** An independent check of the connectors.

**Cause.** The procedure had raised `client_min_messages`, and a cancelled wait is only a warning.

**Fix.** The setting is made again just before the commit.

**Test.** `SynchronousStandbyTest`, and the case TB20.
