# G9. The guard took one node's answer for another's

**How it showed.** The replication address of the only node with an update led to another node. The others counted that one twice, went on with no override, and a read gave the older dose.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A `ReplicaCall` named no recipient, so whoever picked up answered. That held for confirmations of a leader too.

**Fix.** Each call names the address that it is for, and any other node stays silent. The model has the rule as `only_the_recipient_answers`. The protocol gains one field.
A call without it is answered as before, so a rolling upgrade works. The rule holds once both ends are upgraded.

**Test.** `RestartTest.anAnswerFromAnotherNodeAtItsAddressDoesNotCount`. Mutant: `any-node-answers-the-guard`. Case: `lab/cases/run G9`.
