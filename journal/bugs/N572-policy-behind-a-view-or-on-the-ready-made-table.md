# N572. A hidden row still passed for absent behind a view, and in the ready-made table

**How it showed.** By reading, and then in tests on PostgreSQL. A deletion through a mapped view, which `--force` admits, was not refused although a policy of the table behind it hid the row.
And a policy on the ready-made table kept a row out of reads and pages, on which an import rests.

**Who found it.** Found by an independent tester of the fix of N621, by reading.

**Cause.** [That fix](N621-policy-hides-a-row.md) looked only at the policies of the mapped relation itself.

**Fix.** A view is followed to its tables, each of which is judged for the role that reads it: the view's owner, or the account if the view has `security_invoker`. A view's own `WHERE`, and the functions that it calls, are not judged.
The ready-made table is not read or listed while a policy may hide its rows, and `check` says so. [N720](N720-policy-parks-after-a-failover.md) later narrowed that. Its deliveries need no such look, since a hidden row is a missing token, which the fence notices.
It costs a round trip for each read or page of the ready-made table, and another each time that a mapped view is opened.

**Test.** `WholeEffectTest.norDoesOneBehindAView` and `norDoesOneOfTheReadyMadeTable`. Mutants: `policy-behind-a-view-is-missed` and `hidden-part-passes-for-absent`.
