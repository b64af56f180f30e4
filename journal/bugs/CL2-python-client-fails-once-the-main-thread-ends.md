# CL2. The Python client failed once the main thread had ended

**How it showed.** Every call of a worker thread failed, with all nodes up.

**Who found it.** An independent check of the clients.

**Cause.** Names were looked up in an executor, which then takes no work.

**Fix.** The client's loop starts a thread for each look-up.

**Cost.** None was measured.

**Test.** `test_names_are_looked_up_after_the_main_thread_has_ended`, and the case CL2.
