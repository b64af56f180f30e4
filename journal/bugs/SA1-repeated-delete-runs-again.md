# SA1. The repeat of an HTTP DELETE ran again, or was settled as refused

**How it showed.** A deletion was saved, and its answer was lost. The caller sent it again, as the manual said. Without `If-Match` it erased an allergy that had been saved in between. With `If-Match` it got 412, which settles a write as refused.

**Who found it.** An independent check of the core.

**Cause.** The node locked and committed on the caller's behalf, anew for each copy. So a deletion had no identity and no receipt, and refused a key.

**Fix.** A deletion is a patch, which the leader runs under the lock. So it has keys, write ids and receipts, and the node's own sequence of lock, commit and release is gone. One that finds no part is done, whatever its condition. Like any patch, it can be repeated safely only under a key, so the case now gives it one.

**Cost.** The access log shows it as a patch that names `*`.

**Test.** `DeletionTest`, and the case SA1.
