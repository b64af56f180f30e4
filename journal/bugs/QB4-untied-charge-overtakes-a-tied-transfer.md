# QB4. An untied charge overtook the transfer that it needed

**How it showed.** 61 valid charges were parked as rejected, since they ran before the transfers that were committed first.

**Who found it.** An independent check of delivery.

**Cause.** The options named only the transfer, as the manual's example did. A lane's rejection was final, although earlier tied updates had not run yet.

**Fix.** Where the options name tied events or fields, an update that is rejected ahead of its turn waits for that turn. The manual now says that both sides of a meeting must be named. Mending only the lanes left 18 charges parked, because the fast lane's batches have a pass of their own.

Nothing can notice two updates that silently fail to commute under such a declaration. And a charge that passes a locked transfer is still rejected.

**Cost.** In such a database, an update that really is bad is tried once more, on the one connection of the tied updates. That was not measured.

**Test.** `OneSidedTiesTest`, and the case QB4.
