# N20. The independent checker healed a cut early

**How it showed.** `python3 -m lab.checker databases --plan storm --seed 7002` once reported 112 answers from a node that was cut off. The cut had ended 2
s before its noted end, and all those answers came after that.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The fault that loses a database's answers shared its chain of firewall rules with the cuts, and its end flushed the whole chain.

**Fix.** It has a chain of its own, so a cut lasts for as long as the record says. No rule, limit or seed changed, and it costs nothing.

**Test.** `OverlappingFaultsTest` in `checker.test_databases`. It has no case.
