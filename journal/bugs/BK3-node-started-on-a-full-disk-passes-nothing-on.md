# BK3. A node that starts on a full disk passes nothing on

**How it showed.** The other two nodes served, and this one answered every request with 503.

**Who found it.** An independent check of backups and of the new engine.

**Cause.** The new engine opens its log as it starts. If that failed, the node made no router.

**The fix.** The shards then open on `UnopenedLogs`, and fail as they do on the first engine. The node routes, and opens them anew once its disk works.

**Cost.** None.

**Test.** The case BK3. Also `OwnEngineTest`.
