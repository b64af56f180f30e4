# DB4. A deferrable key stopped every delivery

**How it showed.** Another department's deferrable foreign key made a database go down, while `check` found no problem.

**Who found it.** An independent tester, on real processes.

**Cause.** Each delivery named every deferrable key in `SET CONSTRAINTS`. That needs a right in the key's schema, and fails if a key of the same name cannot be deferred.

**Fix.** Only names that can be used are given. `SET CONSTRAINTS ALL` was ruled out, since it also defers triggers.

**Cost.** A key whose name cannot be used stays as its owner declared it.

**Test.** `OrderNeededTest`, and the case DB4.
