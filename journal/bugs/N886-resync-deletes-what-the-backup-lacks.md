# N886. Resync runs `delete` for an entity that the backup has deleted already

**How it showed.** A backup was taken between two discharges. The department's `delete` refused the absent entity, so each resync exited 3.

**Who found it.** An independent check of the operator's tools.

**Cause.** A statement's fence did not say whether its token was a deletion's.

**The fix.** The digest of [OP14](OP14-resync-overwrites-a-corrected-row-behind-own-statements.md) says so, and the entity then gets only its token. Letting `--deletions skip` apply would have skipped real deletions too. A deletion that is still queued runs as ever.

**Cost.** That of OP14.

**Test.** The case N886. Also `OnceTest`.
