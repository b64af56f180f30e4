# LA2. A restored cluster called an order applied that its database had lost

**How it showed.** An order was queued in a backup, and then delivered. The pharmacy went back to before it and was resynced, which listed the loss. After the cluster's restore the wait said `applied`, a waiting lock was granted, and `verify` exited 0.

**Who found it.** It was a known rest of [KY2](KY2-restore-calls-a-passed-over-update-applied.md), and a review of the known issues showed it on real processes. Reading the code then showed the same for an update that the backup already had as confirmed.

**Cause.** The list of losses went with the cluster. The resync had given the fence the lost update's token, and that passed for its delivery.

**Fix.** A repair tells the database each run of tokens that it has lost, in the transaction that moves the token. The answer to a repeat names the entity's runs, and so does each row that is read while a restore or an override compares them.
The courier and the import log the runs that the shard lacks, so they are listed as `went_back` again. A wait that comes before the import goes by the row that it reads.

**What was dropped.** KY2's blocks took one line, but the wait then said `given_up`, and a confirmed update was not covered. By arithmetic, a run from token 0 to about 2^40 is some 60 blocks, for each entity of an emptied database.
One trace for the whole entity is cheap, but would put its delivered updates in doubt for years. So a run's two numbers are spelled in digits of 20 bits, which fit where a slot keeps its last hour.

**Cost.** A run takes one to six rows of the stamp's table, for good. A batch with repeats, and each read of such an import, takes one more round trip, and two more for each run. The time was not measured.

**What remains.** A resync by an earlier version left no runs. A database that cannot give its rows back is not compared after an override, so there only queued updates are found. A loss that had been accepted is listed again.

**Test.** `RestoredTest`, `KeepingKeys.everyRunThatARepairNotesAsLostIsToldExactly`, `KeySlotsTest`, `RepairTraceTest`, and the case LA2.
