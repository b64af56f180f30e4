# RC1. A later update turned `given_up` into `applied`

**How it showed.** A wait at a version that did not name the pharmacy said `given_up`, and `applied` once the pharmacy had a later update.

**Who found it.** An independent check of recorded requests.

**Cause.** The wait looked up the lower of the version and the pharmacy's latest token. After a later update that was no token of the pharmacy's, and finding nothing meant `applied`.

**Fix.** The links of the chain at both ends of each loss [are now kept](../fates.md), so any version can be placed inside or outside it.

**Cost.** While some loss is its entity's last update, replay makes one lookup for each update of that database.

**Test.** `FatesTest`, `EarlierLossesTest`, and the case RC1.
