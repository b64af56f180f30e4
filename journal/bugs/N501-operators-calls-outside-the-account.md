# N501, N502, N503. Long lists, and the work of cancelled calls, were outside the memory account

**How it showed.** Three hundred calls of `Admin/OverrideGuard`, each with a list of 130,000 tiny elements, left their answers unread, and a node with 512 MiB of heap served nobody (N501). So did commits of 130,000 empty updates (N503).
Calls of `Admin/Report` and scrapes of `/metrics` that were cancelled could queue any amount of work for a thread that was held up (N502).

**Who found it.** Found by a developer, by reading.

**Cause.** Only a request's parts were charged at what they cost to hold. And a call's charge, like a page's place, ended with the call, while its work and its request stayed in some queue.

**Fix.** `Errands` stands in front of every gRPC service but the Coordinator. It charges each element of a request's lists, and counts a call until its work is done: 1,024 of each method at most, and a large one
also against the node's budget. Status, metrics and the console's other pages keep their place in the same way. A commit's updates are charged like its parts.
A call beyond those bounds gets `UNAVAILABLE`. A replica that was closed never answers, so a place is given back after 60 s in any case. A thread that is stuck for longer can thus be handed that much again each minute. No format changed.

**Test.** `AdminCallLimitsTest`, `KeptRequestsTest.emptyUpdatesCostWhatTheyTakeToHold`, and the mutant `cancelled-errand-frees-its-place`. The case N501 tries both lists, and says `gone`. N502 has no case, since it needs a thread that is held up.
