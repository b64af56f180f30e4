# CL8. A detour could pass bytes on without their hello

**How it showed.** By reading, and then in a test whose connection is slow to close. If the hello found no room in the budget, later bytes still reached the other node, under this node's certificate. On a real node of 2fc462dc with a full budget, 80 tries did not show it.

**Who found it.** An independent check of the clients.

**Cause.** Dropping bytes only asked for the connection to be closed.

**Fix.** Nothing passes in either direction once any bytes were dropped.

**Cost.** None.

**Test.** `DetoursTest.nothingFollowsAHelloThatFoundNoRoom`.
