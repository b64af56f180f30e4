# N787. `verify` could not read a MariaDB that chains its transactions

**How it showed.** With `completion_type = CHAIN` on the server, `database verify` never got through. Nothing was lost.

**Who found it.** An independent tester of the connectors, on real processes.

**Cause.** Each commit began another transaction, and within one the server refuses to set up the snapshot that a read needs.

**Fix.** Each session sets `completion_type = NO_CHAIN`. It costs nothing.

**Test.** `ExactValuesTest.aServerThatChainsItsTransactionsCanBeRead`, `TransactionsTest`, the mutant `commit-begins-a-transaction`, and the case N787.
