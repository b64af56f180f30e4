# N886. Resync runs `delete` for an entity that the backup has deleted already (open)

**How it showed.** A backup was taken after a discharge. A readmission and a second discharge followed, and the backup was restored. The department's `delete` refused the absent entity, so each resync listed it as `rejected` and exited 3, and the alarm stayed.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** A statement's fence has only tokens, and does not say whether the last one was a deletion's. `--deletions` applies only to entities without a token.

**Still open,** except for a database with a `read` statement, where resync gives an absent entity only its token (`OnceTest`). Letting `--deletions skip` apply to these would skip real deletions too, and with no alarm. Nothing is lost, and the failure is reported.
Give the database a `delete` that stands an absent entity, with `database set`, and resync again.

**Test.** The case N886, which is expected to fail.
