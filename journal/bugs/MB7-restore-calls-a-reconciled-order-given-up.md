# MB7. A restored cluster called reconciled updates given up

**How it showed.** An order waited behind a rejected weight in a backup. `reconcile` then ran the order, and wrote the corrected weight. After a restore, the waits for both said `given_up`, which invites a department to enter the order again.

**Who found it.** An independent check of the repairs.

**Cause.** There were two. A repair left [one kind of trace](KY2-restore-calls-a-passed-over-update-applied.md) for all that it passed over, whether or not the events had run.
And a part for which a decision stands was delivered as a bare token, which the database could not tell from a give-up.

**Fix.** A repair now tells the database each run as the log has it, with its cause and the marks `partly` and `unsure`, in the form that [lost runs](LA2-restored-cluster-calls-a-lost-order-applied.md) already had.
A cluster that has forgotten the repair lists those runs again, and so answers as the old one did. The stand-in store keeps them too. A superseded part's token says that it is one, and leaves no trace of a give-up.

A run that lies beyond the repair's own write is told as `unsure`, since a restored cluster may still deliver it. More than eight runs of one repair are told as one unsure run, because a database reads an entity's runs one after another.
The traces that format 8 has left say too little, so they now give `unsure` in place of `given_up`.

**On the way.** A wait over HTTP for a version from before a restore was told that "the write is older than the oldest receipt". It now gets the leader's own words.

**Cost.** A run takes one more slot. A cluster that is founded anew also lists what its predecessor had passed over.

**Test.** `RepairTraceTest`, `EarlierOffersTest`, `KeySlotsTest`, and the cases MB7 and KY2.
