# K2. On the second engine, leaders can go on changing while large packets are lost (open)

**How it showed.** Once, on a busy machine, one shard changed its leader again more than five seconds after the fault began.

**Who found it.** A run of all cases.

**Cause.** It is unknown. An overload of the machine would explain it too.

**What was tried.** One run on four cores could not tell, since they did not keep up with the case's load before the fault. Nothing was changed.

**Test.** The case K2, which is expected to fail.
