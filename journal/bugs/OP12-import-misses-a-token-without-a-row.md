# OP12. An import misses a token without a row

**How it showed.** A department deleted a row while its database was off the list. After the import, that patient's next update was parked as `DATABASE_AHEAD`.

**Who found it.** An independent check of the operator's tools.

**Cause.** That of [DR24](DR24-take-over-misses-entities-with-only-events.md). The key was neither in the table nor among those that Fencepost had deleted.

**The fix.** The fence is listed too.

**Cost.** As for DR24.

**Test.** The case OP12. Also `WholeFenceTest` and `ListingTest`.
