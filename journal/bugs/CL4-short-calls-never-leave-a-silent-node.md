# CL4. Short calls never left a frozen node

**How it showed.** With calls of 2 s, 7 of 18 clients failed every call while two nodes served.

**Who found it.** An independent check of the clients.

**Cause.** Python and TypeScript counted the silence for each copy, and no copy lasted long enough.

**Fix.** The link adds up the time that copies have waited in vain, until the node serves anything. Pings ask `/readyz`, so a node that is cut off from its peers is left too.

**Cost.** A client whose every call ends before an answer or a ping moves on after 2 s, even from a healthy node.

**Test.** `test_short_calls_together_leave_a_frozen_node`, its twin in `outcomes.ts`, and the case CL4.
