# N300. A trigger that defers another hides a write to an unlogged table

**How it showed.** A deferred trigger ran `SET CONSTRAINTS` to defer a second one, which wrote an unlogged table. After a crash of PostgreSQL the confirmed row was gone.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The fix of [N121](N121-procedure-writes-an-unlogged-table.md) runs the deferred triggers once, and then looks. One that is deferred anew runs inside the commit, after the look.

**Fix.** The server does not say whether a trigger is still pending. So a delivery runs the deferred triggers eight times over, and then makes its transaction read-only before it looks.
Whatever is left for the commit can write nothing but a temporary table. That also covers a cursor `WITH HOLD`, which the commit runs.

It costs no round trip. A database whose triggers defer one another more than eight deep, and still write, is down with the server's words about a read-only transaction.

**Test.** `IndirectWritesTest.aTriggerThatIsDeferredAnewWritesNothingUnseen`, the mutant `commit-may-write`, and the case N300.
The cases N180 and N183 held a commit with a trigger that was deferred once more. It now defers itself until the statement that runs it is the `COMMIT`, so the wait is still inside the commit.
