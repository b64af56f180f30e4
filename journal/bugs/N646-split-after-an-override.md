# N646. Long after an override, a split beside a dead node stopped half of the shard

**How it showed.** An override was long over, and every node was up. Then one node died, and a shard was split. The child served nothing until a second override.

**Who found it.** Found by an independent tester of the operator's commands.

**Cause.** A child runs the restart guard if an earlier start of its node can have founded it. An overridden guard never learned where the log had ended, so it took every later split for such a one until its next start.

**Fix.** An override leaps to terms that were never used. So a split record of such a term, beyond the best log that the override heard of, is newer than this start, and its child needs no guard.
The index alone would not do, since a silent node may hold a longer log. It costs nothing. The model of splits has no overrides, so this rule rests on that argument.

**Test.** `RestartGuardTest.afterAnOverrideOnlyAnEntryOfItsLeaptTermsIsKnownToBeNew`, and `lab/cases/run N646`. Mutants: `override-guards-every-child` and `silent-split-passes-for-new`.
