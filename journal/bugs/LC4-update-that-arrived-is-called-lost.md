# LC4. An update that arrived was called lost

**How it showed.** `reconcile --keep part` wrote the newest of three parked parts. The table held it, but it was listed as passed over, and a wait for it said `lost`, which invites entering it again.

**Who found it.** A trial of the product as a new user.

**Cause.** There were three. With a department's statements, the newest part goes to `restore`, and so counted as passed over even where `write` is the very same statement. A decision that copies the newest part, which is how a repair gets past events, counted that part as passed over. And an update whose part was passed over was `lost`, although its events had run.

**Fix.** An update is not listed if its value becomes the state and nothing else is left for it to do. If only its events run, or only `restore` gets it where `write` differs, its line is marked `partly`, and a wait says `timed_out`, as for any update that the database has to be asked about. `applied` would hide a part that is missing, and a new state would break clients that know five.

**Test.** `EventRepairTest.anUpdateWhoseValueADecisionDeliversIsNotListedAndOneWhoseEventsRunIsMarked`, and the case LC4.
