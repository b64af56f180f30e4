# N111. During a rolling upgrade, a shard's first update for a real database waited for the last old leader

**How it showed.** By reading, and then in a test. A shard that had never used a real database showed it as down, and kept its updates, while another shard had a leader of commit cffc0f2.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** [The first use](D18-first-use-of-the-fence.md) stamps the fence once every shard has said whether it was used, and those leaders cannot say.

**Fix.** In a cluster from before stamps, a fence that is there is fit for use without that answer. The first update then stamps it. A missing fence is still not made without the answer. It costs nothing.

**Test.** `StampTableTest.aFenceFromBeforeStampsIsFitForUseWhileOldLeadersCannotSayWhetherItWasUsed`.

An independent check read the change, and found no fault.
