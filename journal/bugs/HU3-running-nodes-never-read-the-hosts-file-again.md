# HU3. Running nodes never read the hosts file again

**How it showed.** `nodes add` said that no node answered at a name that had just been added to `/etc/hosts`.

**Who found it.** An independent check that set a cluster up from the manual.

**Cause.** Calls between the nodes' API ports used Armeria's resolver, which reads that file once.

**Fix.** They look names up through the JVM, as all other connections do.

**Cost.** A name is kept for the JVM's 30 s, whatever its time to live in DNS.

**Test.** The cases HU3 and HU5. The suite has none, since a test would need a hosts file of its own.
