# LC1. A mistyped weight cost a valid order

**How it showed.** A weight of 80.25 was saved for a `numeric(5,1)` column, and the patient's next drug order carried it too. Both were rejected. `reconcile` said that there was nothing to reconcile, so the only way on was to give both up, and the order with them. No command mentioned the order.

**Who found it.** A trial of the product as a new user.

**Cause.** `reconcile` knew a conflict, but not a rejection, although the two differ only in whether the courier tries again.

**Fix.** It takes both alike: the wrong parts are passed over, and their events run. `--all` takes rejections only when `--reason` names them, since the usual cure for many of them is to mend the table and retry. `parked` and `give-up` count the events that wait. An update with only events, which is itself refused, used to be called reconciled while it stayed parked, and is now left with the reason.

**Test.** `EventRepairTest.aRejectedPartIsSettledWithItsEventsIntact` and `anEventThatIsItselfRejectedIsNotCalledSettled`, and the case LC1.
