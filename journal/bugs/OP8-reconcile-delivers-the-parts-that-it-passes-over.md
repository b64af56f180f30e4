# OP8. Reconcile delivers the parts that it passes over

**How it showed.** An operator kept the dose 50, and nine parked parts then wrote 500 over it.

**Who found it.** An independent check of the operator's tools.

**Cause.** The events did not fit one write. So the decision went under an earlier token, and the courier delivered the rest, with their parts.

**The fix.** A first fix only refused. Now the events go [through the courier](../repairs-through-the-courier.md), and a note in the log makes their parts void.

**Cost.** The ready-made table's triggers see the decided value twice. In a pause, it arrives only after the resumption.

**Test.** The case OP8. Also `EveryQueueTest` and `EventRepairTest`.
