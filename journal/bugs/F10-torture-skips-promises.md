# F10. Torture did not judge promise 5, the reported lag, or its own clients

**How it showed.** By reading: torture said that it checks every promise, but gave the checker no samples of status and one outage of everything.
Nothing noticed a client process that hung, or whose threads died.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Among overlapping faults nearly any lag has an excuse. And a client that prints nothing more breaks no rule about what it printed.

**Fix.** After the healing, torture freezes one database by itself and saves twelve updates for all. The others must get them, and status must count
exactly twelve for the frozen one (`LoneOutage`). Lag *during* the faults is still judged only by `bench` and the independent checker. A client
process ends if one of its threads dies, and torture fails if one has ever ended by itself, or if a call that is open after the healing does not end.
A run takes a few seconds more, and each seed has the same faults as before.

**Test.** `ClientProcessTest`, and every run of `TortureTest`. It has no case.

An independent check looked for ways in which these verdicts, and those of F8 and F9, could fail a correct product, and found none. Seeds 1 and 2 were clean on a crowded machine.
