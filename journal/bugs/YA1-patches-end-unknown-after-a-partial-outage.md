# YA1. Patches end unknown after a partial outage (open)

**How it showed.** After a long outage of some shards and then a node's death, one patch of the Python client ended unknown after 30 s. It was seen once.

**Who found it.** An independent check of the core.

**Cause.** By reading, the client dates all the keys that it makes up by one time, while the shards' times had come apart.

**Fix.** Asking for the shard's time after two wrong dates was written, but not tested, and so was left out.

**Test.** The case YA1, which is expected to fail.

**An attempt that is not in the product.** Its new TypeScript test gave no result within a minute. It is in the commit `4bfbdc7c`, whose tests were not all run.
