# N122. A department's statement gives an `ENUM` a number

**How it showed.** On MariaDB, a number that was bound to an `ENUM` in a department's own statement became another value.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The server takes a number for a position, and the fix of [D22](D22-delivery-changes-values.md) covers only mapped columns.

**Fix.** The server does not say where a parameter goes, and binding every number as text would change what a `BIT` column gets. So if a statement names a table or routine with an `ENUM` or `SET` whose numbers
are not their positions, a whole number or boolean is rejected unless its parameter stands in a `CAST`. The rejection and a warning of the check say what to write.
Such a statement's updates park after an upgrade until it has its casts, even if its numbers go to other columns. It also costs a search of the catalogue every 10 s.
What the statement itself makes of text, or a procedure of its own variables, is the department's SQL, and is not judged.

**Test.** `IndirectWritesTest.aNumberIsNeverTakenForAPosition`, and the case N122.

An independent check showed that a number which is no member is still taken for a position, with the `CAST` too. That is [N301](N301-text-that-is-no-member.md).
