# JH12. A rotten copy ranks best in an override

**How it showed.** By reading: a copy in `set-aside` whose tables had rotted was still offered, and had to be deleted by hand.

**Who found it.** It was stated with the design of histories.

**Cause.** Only a copy's list and images were checked before it was offered.

**The fix.** Its tables are checked too. A copy that fails is ignored, and is made anew if its log is still there.

**Cost.** An override reads each copy once more.

**Test.** `SetAsideTest`. It has no case.
