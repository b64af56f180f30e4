# HU5. An old node never reached an added one

**How it showed.** A node that had not been restarted since the hosts file changed refused the new node's entities.

**Who found it.** An independent check that set a cluster up from the manual.

**Cause.** Calls between the nodes' API ports used Armeria's resolver, which reads that file once.

**Fix.** They look names up through the JVM, as all other connections do.

**Cost.** A name is kept for the JVM's 30 s, whatever its time to live in DNS.

**Test.** The cases HU3 and HU5. The suite has none, since a test would need a hosts file of its own.
