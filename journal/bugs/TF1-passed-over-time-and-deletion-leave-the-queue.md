# TF1. A passed-over time and a passed-over deletion count as applied

**How it showed.** Guarded statements passed over closed records. One update moved an appointment whose time ended in `Z`, and another deleted a part. Both left the queue as applied.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** `EarlierPart` took a field as evidence only if the row spelled the earlier part exactly, and the server spells that zone `+00:00`. `Arrivals.judge` does not judge a deletion at all.

**Fix of the time.** A top-level time that is stored as it is given is also evidence if its moment, written with `Z`, is the earlier part's by its digest, and the new one is at least a second away. Other spellings of the earlier part are still no evidence.

**Still open.** A deletion after which `read` gives the same row may be just what the department wants: its `delete` may only mark the row, or remove children of which there were none. Rejecting all of these would park valid updates, as in [TF2](TF2-valid-update-that-leaves-no-trace-is-rejected.md).

**Test.** `ArrivalsTest` for the time. The case TF1 is expected to fail for its deletion.
