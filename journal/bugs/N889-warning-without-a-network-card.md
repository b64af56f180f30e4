# N889. Without a network card, a refused start said more than one line

**How it showed.** `NodeStartTest` failed in a network namespace that had only loopback: a warning about hardware addresses came before the refusal.

**Who found it.** A full run of the tests.

**Cause.** Netty warns when it finds no hardware address for its channels' ids, and uses random bytes, which harms nothing.

**Fix.** That warning is off. It costs nothing.

**Test.** `NodeStartTest.aMistakenStartSaysInOneLineWhatToDoAndChangesNothing`, unchanged, in such a namespace.
