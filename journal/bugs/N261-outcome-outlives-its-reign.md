# N261. A step's outcome outlived the reign that heard it

**How it showed.** By reading. No cluster was seen to hit it.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** A placement leader that was deposed just after it heard "done" kept that outcome. If it next led while an equal step was pending, it recorded a move that had not happened.

**Fix.** An outcome counts only in the term in which its try began. It costs one more try of a step after an election, and steps are safe to repeat.

**Test.** `StepOutcomesTest`. It tests the rule alone, and stages no elections.

An independent check saw the test fail without the look at the term, and found no fault by reading.
