# The bugs, one by one

Each file says how its bug showed, what caused it, how it was fixed and at what cost, and which test shows it.
The bugs that are still open are [the README's known issues](../../README.md#known-issues).

- [A1, E1. A valid history parked for good under a unique key](A1-valid-history-parks-for-good.md)
- [C1. Two patches with one write id stopped a leader](C1-write-id-stops-every-node.md)
- [C2. Small patches of large parts exhausted the leader's heap](C2-small-patches-exhaust-the-heap.md)
- [C3. Costly patches hung every read and lock, long after their client had left](C3-patches-hang-reads-and-locks.md)
- [C4. Field names stayed in the heap for good](C4-field-names-exhaust-the-heap.md)
- [C5, G16. One mistyped store address stopped every node, for good](C5-store-address-stops-every-node.md)
- [C6. One parked entity ended up refusing all updates of a healthy database](C6-one-parked-entity-refuses-all.md)
- [C7. Waiting patches pass the backlog's budget](C7-waiting-patches-pass-the-budget.md)
- [C8. Copies of a waiting patch were kept outside every budget](C8-abandoned-copies-exhaust-the-heap.md)
- [C9. A backlog's age forgets a pause of the nodes](C9-lag-forgets-a-pause.md)
- [C10. A capped catch-up starved live updates, and overran its cap](C10-capped-catch-up-starves-live-updates.md)
- [D1. An import took rows for deleted, and resync then deleted them](D1-import-whole-part-deletes-rows.md)
- [D2. Mapping one more column erased it in every row](D2-new-mapped-column-is-erased.md)
- [D3. A SELECT ran only as far as its first row](D3-select-statement-runs-for-one-row.md)
- [D5=G6, D4 and D7. A fence had no owner](D5-a-fence-has-an-owner.md)
- [D6. A driver that replayed a transaction turned the fence back](D6-fence-advances-conditionally.md)
- [D8. Importing large rows ran a node out of memory](D8-import-of-large-rows-stops-nodes.md)
- [D9. One entity's key made verify and resync fail for ever](D9-one-key-blocks-resync.md)
- [D10. An import changed times and nulls](D10-import-changes-times.md)
- [D11. A paused database was still written to, and its tables were made](D11-paused-database-is-touched.md)
- [D12. After the way back, a second import could not end](D12-second-migration-never-ends.md)
- [D13. Verify agreed although mapped columns differed](D13-verify-agrees-wrongly.md)
- [D14. A deletion that PostgreSQL dropped counted as delivered](D14-dropped-deletion-counts-as-delivered.md)
- [D15. The check missed an unlogged partition](D15-check-misses-unlogged-partition.md)
- [D16. Two databases could be mapped to one table](D16-two-databases-share-a-row.md)
- [D17. A plain INSERT into a table without transactions repeated updates](D17-statement-on-table-without-transactions.md)
- [D18. A missing fence table was made anew, and one that was just being made was called missing](D18-first-use-of-the-fence.md)
- [D19. Twenty rejections hid the alarm for a database that was behind](D19-rejections-hide-the-alarm.md)
- [D20. Verify said "agrees" of a table that lacked every row](D20-verify-agrees-while-parked.md)
- [D21. Resync reported agreement for a database that was ahead](D21-resync-agrees-while-ahead.md)
- [D22. A delivery changed a value's meaning](D22-delivery-changes-values.md)
- [D23. An invalid unique index passed the check, and one row overwrote another](D23-invalid-unique-index-passes.md)
- [F1. Unfinished gRPC calls used up a node's direct memory](F1-unfinished-grpc-calls-exhaust-memory.md)
- [F2, PR2. One start could end another's, if they shared the temporary folder](F2-neighbour-stops-a-starting-node.md)
- [F3. A failure did not explain itself, and hid all later modules](F3-a-failure-does-not-explain-itself.md)
- [F4. `DeliveryTest` counted another test's deadlock](F4-a-test-counted-anothers-deadlock.md)
- [F5. The benchmark's tests took 12 to 16 GB each, and an added node met its fault before it had joined](F5-an-added-node-met-its-fault-too-early.md)
- [F6. One unplanned election failed many tests](F6-an-unplanned-election-fails-tests.md)
- [F7. The test of gigabytes could time out, and a shard read records for callers that had gone](F7-the-test-of-gigabytes.md)
- [F8. `bench` was clean when a node died by itself](F8-bench-clean-with-a-dead-node.md)
- [F9. Torture excused later crashes](F9-torture-excuses-later-crashes.md)
- [F10. Torture did not judge promise 5, the reported lag, or its own clients](F10-torture-skips-promises.md)
- [G1. One mistyped replication address stopped every node, for good](G1-mistyped-address-stops-all.md)
- [G2. An override reached a node of another cluster at a dead member's address](G2-override-reaches-other-cluster.md)
- [G5. Status called a node `up` that got no entries at all](G5-cut-off-replica-is-up.md)
- [G7. Two clusters with one id mixed their logs](G7-two-foundings-one-id.md)
- [G8. A drain filled a voter's disk and stopped it](G8-drain-fills-a-voters-disk.md)
- [G9. The guard took one node's answer for another's](G9-wrong-node-answers-the-guard.md)
- [G10. A repeated `shards split` splits again](G10-repeated-split.md)
- [G11. Two lost disks passed for "never held", and the shard went on by itself](G11-lost-disks-pass-for-new.md)
- [G12, G3. A silent node's charter and shards won over what was done after an override](G12-silent-nodes-charter-wins.md)
- [G14. An override threw away the last copy of half a shard](G14-override-drops-the-last-copy.md)
- [G15. Bridging a gap put values out of order, and two more dead ends for an operator](G15-bridging-reorders-values.md)
- [H1. A node sent any file to any host](H1-any-file-to-any-host.md)
- [J1, J2. The answers of HTTP and of single gRPC calls filled the heap](J1-answers-exhaust-the-heap.md)
- [J3. Without a locale, the command saves damaged text](J3-command-mangles-text.md)
- [J4. A value given to a Java patch can inject operations](J4-patch-value-injects-operations.md)
- [J5. The Java client turns half a surrogate pair into a question mark](J5-lone-surrogates-merge-keys.md)
- [J6. The Java client crashed beside Netty 4.1, and beside protobuf 3](J6-client-beside-spring-boot-3.md)
- [J7. Committing nothing succeeds on a dead grant](J7-empty-commit-on-a-dead-grant.md)
- [J8. An update inherits a grant that is older than its call](J8-stale-update-after-a-late-grant.md)
- [J9. A repeated JSON name is accepted from Java](J9-repeated-json-names.md)
- [J10. Conditions in a request are silently ignored](J10-conditions-silently-ignored.md)
- [J11. gRPC does not forward](J11-grpc-does-not-forward.md)
- [J12. One idempotency key, from Java and over HTTP, runs twice](J12-one-key-runs-twice.md)
- [J13. "Never written" may be cached](J13-not-found-may-be-cached.md)
- [J14. `edit` misjudges what differs](J14-edit-misjudges-what-differs.md)
- [J15. One bad update and one broken connection make a whole turn unknown](J15-bad-sibling-makes-all-unknown.md)
- [J16. The repeat of a saved patch is reported as refused](J16-saved-patch-reported-refused.md)
- [J17. A patch that only tests a part writes it again](J17-a-test-writes-its-part.md)
- [J18. The 504's own advice doubles a patch](J18-read-does-not-settle-a-patch.md)
- [J20. One stall stops a busy entity for good](J20-hung-up-waiters-stall-an-entity.md)
- [N1. After a split, `BACKLOG_FULL` for a backlog that did not fill its budget](N1-budget-after-a-split.md)
- [N20. The independent checker healed a cut early](N20-checker-heals-a-cut-early.md)
- [N70. A script cannot tell a refusal from an unknown outcome](N70-exit-code-hides-unknown.md)
- [N71. A new client's first patch is too old](N71-first-patch-too-old.md)
- [N72. A repeated name leaves a shared commit unknown](N72-repeated-name-makes-siblings-unknown.md)
- [N80. A node from an earlier override could win over a later one](N80-earlier-override-wins.md)
- [N100. A node that refuses an alias passes for silent](N100-refused-alias-passes-for-silence.md)
- [N101. `edit` cannot change a part that has an escape of half a surrogate pair](N101-edit-refuses-an-escaped-half-pair.md)
- [N110. `database check` failed while another node was slow to make the tables](N110-slow-turn-fails-the-check.md)
- [N111. During a rolling upgrade, a shard's first update for a real database waited for the last old leader](N111-upgrade-holds-first-updates.md)
- [N112. `check` passed an account that could not use the stamp's table](N112-check-passes-an-unusable-stamp.md)
- [N120. A procedure that writes a table without transactions repeats updates](N120-procedure-writes-a-table-without-transactions.md)
- [N121. A procedure that writes an unlogged table loses updates in a crash](N121-procedure-writes-an-unlogged-table.md)
- [N122. A department's statement gives an `ENUM` a number](N122-statement-gives-an-enum-a-number.md)
- [N124. Resync deletes a row that an earlier version adopted as a deletion, if it had a token](N124-adopted-deletion-with-a-token.md)
- [N125. An adopted part whose replaced value was cleaned away passed for a blank one](N125-cleaned-part-passes-for-blank.md)
- [N126. The nodes that a replica waits for were named in any order](N126-awaited-nodes-in-any-order.md)
- [N130. A process with a fast clock deleted another's copy of RocksDB](N130-fast-clock-deletes-a-live-library.md)
- [N140. A fast clock let an earlier override win](N140-fast-clock-lets-earlier-override-win.md)
- [N141. Tokens went back if a database was down during an override](N141-tokens-go-back-while-a-database-is-down.md)
- [N142. A silent node that returned during an override took keys out of service](N142-silent-node-returns-during-an-override.md)
- [N150. A node that had missed a split counted as a lost disk if it started slowly](N150-missed-split-counts-as-lost-disk.md)
- [N151. `fencepost store` gave up on a running store after five seconds](N151-store-command-gives-up-early.md)
- [N160. Padded messages on the replication port filled the heap](N160-padded-frame-on-the-replication-port.md)
- [N161. A damaged stamp counted as a lost disk](N161-damaged-stamp.md)
- [N162. An outdated copy could be taken back in place of a lost replica](N162-outdated-copy-taken-back.md)
- [N180. An empty fence that was made by hand lets an update take effect twice](N180-hand-made-fence-repeats-an-update.md)
- [N181. A fence that cannot be stamped still passes one database's tokens for another's](N181-unstamped-fence-is-shared.md)
- [N182. A deposed leader writes after `database pause` has returned](N182-deposed-leader-writes-after-pause.md)
- [N183. The old owner's commit lands after `database take-over`](N183-old-owner-commits-after-take-over.md)
- [N184. A slow node makes a used fence anew](N184-slow-node-remakes-a-fence.md)
- [N190. An outdated copy could still be taken back until the next start](N190-outdated-copy-outlives-a-rebuild.md)
- [N191. A message on the replication port could still hold an endless list](N191-closed-enum-keeps-unknown-numbers.md)
- [N200, N201. Ended streams and the replication port held unread answers outside every budget](N200-unread-bytes-outside-the-budget.md)
- [N220. A restored cluster of one node lets its tokens go back](N220-restored-sole-node-repeats-tokens.md)
- [N222. A crash could lose the note that a node had never held a child](N222-crash-before-the-never-held-note.md)
- [N230. After the disks went back in time, a repeated token could still pass for delivered](N230-repeated-token-passes-for-delivered.md)
- [N231. A restore took the mark of a pause away, and a deposed leader then wrote](N231-restore-takes-the-pauses-mark-away.md)
- [N240. A table without transactions that the account cannot see repeats updates](N240-unseen-table-without-transactions.md)
- [N241. An update replaces a row that an earlier version adopted as a deletion, if it had a token](N241-update-of-an-adopted-deletion-with-a-token.md)
- [N242. Whoever could check a database could have another's password sent to any host](N242-password-goes-to-any-host.md)
- [N243. `database check` still ran SQL of the caller's](N243-check-runs-hidden-sql.md)
- [N244. `--force` and `init` let two databases share a table](N244-shared-table-by-force-or-init.md)
- [N245. An import and a patch took a blank part for a part](N245-blank-part-counts-as-present.md)
- [N260. A log that was cut during a read made the node open its replicas anew](N260-log-cut-under-a-read.md)
- [N261. A step's outcome outlived the reign that heard it](N261-outcome-outlives-its-reign.md)
- [N262. From 256 shards on a node, some replicas could never connect](N262-too-few-wires-for-many-shards.md)
- [N263. An import of very large rows ran out of time](N263-import-of-large-rows-times-out.md)
- [N270. After an override of two lost disks, the child of every split waited](N270-split-after-two-lost-disks.md)
- [N271. The slower of two imports said that the import had not ended](N271-two-imports-at-once.md)
- [N300. A trigger that defers another hides a write to an unlogged table](N300-trigger-defers-another.md)
- [N301. An `ENUM` takes digits that are no member for a position](N301-text-that-is-no-member.md)
- [N310. A batch that a freeze had interrupted went on after a pause and a restore](N310-frozen-batch-goes-on-after-a-restore.md)
- [N320. Refused gRPC calls were kept at their parsed size, uncounted](N320-refused-calls-kept-uncounted.md)
- [N330, N331. An application could pose as a node, and a certificate could name two roles](N330-an-application-poses-as-a-node.md)
- [N340. A deposed leader showed a deleted part](N340-deposed-leader-shows-a-deleted-part.md)
- [N341. A delivery kept all the rows that it was about to change in memory](N341-delivery-keeps-large-rows.md)
- [N350. Two tails that are damaged in one power cut lose an update](N350-two-tails-damaged-in-a-power-cut.md)
- [N360. Overrides in the middle of an upgrade rested on the clock](N360-overrides-in-mid-upgrade.md)
- [N370. A restarted node took its shards back before anyone could call it](N370-node-leads-before-it-answers.md)
- [N390. One late heartbeat makes a snapshot's copy begin again](N390-late-heartbeat-restarts-a-copy.md)
- [N391. A pause of seconds makes a snapshot's copy begin again](N391-long-pause-restarts-a-copy.md)
- [N420. `database pause` rested on a deposed leader's clock](N420-pause-rested-on-a-clock.md)
- [N440. An update that drew a lost token left a wrong value with no alarm](N440-lost-token-is-drawn-again.md)
- [N441. Two old disks at once lose updates](N441-two-old-disks.md)
- [N442. A lost token that is drawn again can skip a department's statement](N442-lost-token-meets-a-statement.md)
- [N443. The alarm for another value hid that a database went back in time](N443-one-alarm-hides-another.md)
- [N460. A procedure turns the sync of PostgreSQL's commit off](N460-procedure-turns-the-sync-off.md)
- [N461. `database set` can share the table of a database that is silent](N461-set-beside-a-silent-database.md)
- [N462. Under MariaDB's `sql_mode=ORACLE`, a NULL timestamp was misread](N462-null-in-oracles-mode.md)
- [N480. A busy peer is taken for a silent one](N480-busy-peer-taken-for-silent.md)
- [N481. A node that sends a snapshot stalls, because JRaft loads before its settings](N481-engine-loads-before-its-settings.md)
- [N500. Abandoned requests added up over a node's shards](N500-abandoned-requests-add-up-over-shards.md)
- [N501, N502, N503. Long lists, and the work of cancelled calls, were outside the memory account](N501-operators-calls-outside-the-account.md)
- [N504. A budget that shrank below a parked chain refused all of a healthy database's updates](N504-budget-shrinks-below-a-parked-chain.md)
- [N520. A row's key could steer the operator's terminal](N520-row-steers-the-terminal.md)
- [N521. One message on the replication port took half a minute to parse](N521-one-message-costs-half-a-minute.md)
- [N540. A long number in a mapped field's name stopped every node](N540-number-in-a-pointer-stops-nodes.md)
- [N541. The Java client mixed two clusters with one id](N541-client-mixes-two-clusters-with-one-id.md)
- [N542. A row with an empty key was listed for ever](N542-empty-key-is-listed-for-ever.md)
- [N551. An import skipped rows whose key had a collation without padding](N551-keys-without-padding-are-skipped.md)
- [N552. A command whose output was lost exited with 0](N552-lost-output-passes-for-success.md)
- [N553. An upgrade to HTTP/2 hung if the request had `Expect: 100-continue`](N553-upgrade-hangs-with-expect.md)
- [N555. The guide had no whole way back from a backup older than a take-over](N555-restore-from-before-a-take-over.md)
- [N570. After an override that lowered a floor, a split still waited for the dead node](N570-split-after-a-lowered-floor.md)
- [N571. A listing still began again if a key sorted before the empty one](N571-page-ends-with-the-empty-key.md)
- [N572. A hidden row still passed for absent behind a view, and in the ready-made table](N572-policy-behind-a-view-or-on-the-ready-made-table.md)
- [N573. More than eight pauses at once blamed healthy nodes](N573-many-pauses-at-once.md)
- [N590. An old write id that waited long lost its receipt early](N590-old-write-id-waits-long.md)
- [N600. An outage of many databases filled the leader's heap](N600-outage-of-many-databases-exhausts-the-heap.md)
- [N601. Waiting for the lock used up a patch's receipt](N601-waiting-uses-up-a-receipt.md)
- [N620. A reload turned the sync of PostgreSQL's commits off](N620-reload-turns-synchronous-commit-off.md)
- [N621. A row that a policy hides passed for absent](N621-policy-hides-a-row.md)
- [N622. MariaDB's statements got a fraction as text](N622-fraction-is-bound-as-text.md)
- [N623. A deferred trigger changed a row after it was read back](N623-deferred-trigger-changes-the-row.md)
- [N624. Day and month were swapped](N624-date-order-of-the-database-is-lost.md)
- [N625. One key that the encoding lacks stopped every resync](N625-one-key-beyond-the-encoding.md)
- [N626. An update that a trigger undid counted as delivered](N626-trigger-returns-the-old-row.md)
- [N627. Deletions parked after the key column was widened](N627-key-column-is-altered.md)
- [N640. Resync skipped a deletion, and said that the database agreed](N640-resync-skips-a-deletion.md)
- [N641. Rows passed for absent while an importing database was restored](N641-restore-of-an-importing-database.md)
- [N642. `database remove` dropped the only copy of updates after a restore](N642-remove-after-a-restore.md)
- [N643. After a lost fence, Fencepost's own rows passed for unadopted](N643-lost-fence-makes-own-rows-unadopted.md)
- [N644. A key column could not be renamed](N644-renamed-key-column.md)
- [N645. Resync of a slow database left entities behind](N645-slow-resync-leaves-entities-behind.md)
- [N646. Long after an override, a split beside a dead node stopped half of the shard](N646-split-after-an-override.md)
- [N670. A number with an exponent was taken for an ENUM's position](N670-exponent-is-taken-for-a-position.md)
- [N671. Deferred triggers ran early for the rest of a batch](N671-deferred-triggers-stay-immediate.md)
- [N672. Mapping one more column raised a false alarm](N672-new-column-raises-the-alarm.md)
- [N673. A repeat did not wait for the synchronous standby](N673-repeat-does-not-wait-for-the-standby.md)
- [N680. The pause of a hung, importing database blamed healthy nodes](N680-pause-of-a-hung-importing-database.md)
- [N681. Nodes made a table in a paused database that was importing](N681-paused-database-gets-tables.md)
- [N690. Databases that failed while they caught up starved a healthy one](N690-down-databases-starve-a-catch-up.md)
- [N691. Two entities that are parked one after the other can stop the others](N691-parked-entities-stop-the-others.md)
- [N700. Mapping another table raised a false alarm](N700-new-table-raises-the-alarm.md)
- [N701. MariaDB cut a number off at its exponent](N701-exponent-is-cut-off.md)
- [N702. A parameter of the URL could lead to another database's table](N702-parameter-leads-to-anothers-table.md)
- [N710. Deleted keys could not follow a key column from text to UUIDs](N710-key-column-becomes-uuid.md)
- [N711. Every batch with a deletion waited behind a backup](N711-alter-waits-behind-a-backup.md)
- [N712. A backup can keep the note that only the fence was lost](N712-backup-keeps-the-note-of-a-lost-fence.md)
- [N720. A policy on the ready-made table parked entities after a failover](N720-policy-parks-after-a-failover.md)
- [N721. A number with an exponent was taken for bits, or lost its spelling](N721-exponent-into-bit-or-select.md)
- [N722. The same policy turned the alarm for a restore off](N722-policy-silences-the-restore-alarm.md)
- [N730. A repeat parked after the key column had changed its type](N730-repeat-meets-unaligned-deleted-keys.md)
- [N731. A BIT column parked a number that was meant for another](N731-bit-flag-parks-a-double.md)
- [N740. A read waited 3.7 s for an importing database that was away](N740-change-of-leader-doubles-the-wait-for-a-row.md)
- [N750. Closed streams kept their unfinished frames, and filled the heap](N750-closed-streams-keep-their-frames.md)
- [N760. After a split, patches with an idempotency key were refused for a day or two](N760-split-doubles-the-receipts.md)
- [N761. While a slow database caught up, some fresh updates waited for the whole backlog](N761-slow-catch-up-starves-live-updates.md)
- [N770. A PostgreSQL statement cut values to a column's old type](N770-altered-column-keeps-its-old-type.md)
- [N771. Under a fail-over URL, a new session lacked Fencepost's settings](N771-driver-reconnects-without-settings.md)
- [N772. `database check` missed a sequence that the account may not use](N772-check-misses-a-sequence.md)
- [N773. Under a fail-over URL, a reset lost an update](N773-reset-loses-a-transaction-silently.md)
- [N774. A trigger saw a time of the other season an hour off](N774-trigger-sees-another-season.md)
- [N775 and N776. A dead PostgreSQL session was not always ended](N775-dead-session-is-never-ended.md)
- [N777. `database check` missed a binary log of statements](N777-check-misses-a-log-of-statements.md)
- [N778. Two minus signs cut off a statement's WHERE](N778-two-signs-taken-for-a-comment.md)
- [N779. A fast clock made a locked table pass for a locked row](N779-fast-clock-hides-a-locked-table.md)
- [N780. After an upgrade, imported rows with money or a BLOB took no update](N780-upgrade-parks-money-and-blobs.md)
- [N781. An import kept its place over a restore](N781-import-keeps-its-place-over-a-restore.md)
- [N782. An update that was given up hid a lost row](N782-given-up-hides-a-lost-row.md)
- [N783. A deletion that was given up under cffc0f2 makes the next update park](N783-deletion-given-up-before-the-upgrade.md)
- [N784. A backup from before a second `add` cannot be resynced](N784-restore-from-before-a-second-add.md)
- [N785. A decision to keep the row never arrived](N785-keeping-the-row-never-arrives.md)
- [N787. `verify` could not read a MariaDB that chains its transactions](N787-server-chains-its-transactions.md)
- [N788. After an upgrade, imported rows with a `jsonb[]` took no update](N788-upgrade-parks-an-imported-array.md)
- [N789. An update that an earlier version gave up can hide a lost row](N789-earlier-give-up-hides-a-lost-row.md)
- [N790. A table with another type of key failed the check](N790-another-key-type-fails-the-check.md)
- [N792. The lists of refused calls stayed in memory](N792-refused-lists-stay-in-memory.md)
- [N820. A repeat without a row was stuck after the key column had changed its type](N820-repeat-without-a-row.md)
- [N821. Deleted keys could not follow a key column to a domain](N821-key-column-becomes-a-domain.md)
- [N822. An import skipped rows, and said that it had adopted every one](N822-deleted-keys-in-another-order.md)
- [N823. A MariaDB column that had just become a BIT or an ENUM took another value](N823-column-has-just-become-bits.md)
- [N824. `verify` made Fencepost's tables in a paused database](N824-verify-makes-tables-while-paused.md)
- [N825. `database remove` dropped the only copy of a row that was ahead](N825-remove-ignores-a-higher-token.md)
- [N830. An import passed over a ready-made row whose key is empty](N830-import-passes-an-empty-key.md)
- [N831. `reconcile` printed a row's control characters](N831-reconcile-prints-control-characters.md)
- [N850. A URL's own `connectTimeout` kept a node from the second host](N850-silent-first-host-with-a-longer-timeout.md)
- [N851. `database check` refused a database that the binary log leaves out](N851-check-refuses-an-unlogged-database.md)
- [N852. `database check` demanded a right that a function has for itself](N852-check-refuses-a-sequence-behind-a-function.md)
- [N860. A repeated `nodes replace` did not declare a dead node gone](N860-repeated-replace-leaves-a-dead-node.md)
- [N861. A leader's freeze used up the receipts of late commits](N861-freeze-uses-up-a-receipt.md)
- [N870. After an upgrade, imported rows with some composites took no update](N870-upgrade-parks-an-imported-composite.md)
- [N880. A deletion that was given up still hid a lost row](N880-given-up-deletion-hides-a-lost-row.md)
- [N881. A node ended a department's own PostgreSQL sessions](N881-departments-sessions-are-ended.md)
- [N882. `database remove` dropped a part that a given-up update had left unchecked](N882-remove-drops-a-given-up-part.md)
- [N883. An update that was given up can hide a row that has gone back](N883-given-up-hides-an-old-row.md)
- [N884. After an upgrade, what cffc0f2 had written to MariaDB was parked or respelled](N884-upgrade-parks-what-was-written-to-mariadb.md)
- [N885. An import passed over rows when its keys got another order](N885-import-goes-on-in-another-order.md)
- [N886. Resync runs `delete` for an entity that the backup has deleted already](N886-resync-deletes-what-the-backup-lacks.md)
- [N887. `database check` missed a sequence behind a function or a domain](N887-check-misses-a-sequence-behind-a-function.md)
- [N888. An import passes over a row whose key is `NULL`](N888-import-passes-a-null-key.md)
- [N889. Without a network card, a refused start said more than one line](N889-warning-without-a-network-card.md)
- [N890. A backlog did not drain through MariaDB's second host](N890-backlog-behind-a-silent-host.md)
- [N891. After a fail-over, a few failing entities stopped all others](N891-failing-entities-behind-a-silent-host.md)
- [N892. A read-only first host was never passed over](N892-read-only-first-host.md)
- [N893. A waiting request kept its dropped stream's unfinished frame](N893-waiting-request-keeps-a-dropped-frame.md)
- [N894. `database check` did not look for the table that giving up needs](N894-check-misses-the-table-for-giving-up.md)
- [N895. `database add` of a mapped MariaDB table failed at random](N895-add-fails-while-a-table-is-made.md)
- [N896. After an upgrade, a value that looks like an escape gets that meaning](N896-upgrade-takes-a-text-for-an-escape.md)
- [N897. A primary's short spell of `read_only` diverted updates to its replica](N897-maintenance-diverts-updates.md)
- [N898. Updates were written into a read-only replica](N898-replica-takes-updates.md)
- [N899. A key column that was widened under traffic parked later deletions](N899-altered-key-is-missed.md)
- [N900. `database add` again took a MariaDB that refuses every write](N900-add-misses-a-log-of-statements-again.md)
- [N910. `reconcile` passed over updates that were acknowledged after its decision](N910-reconcile-passes-later-updates.md)
- [N911. A refused `reconcile` had committed all the same](N911-refused-reconcile-has-committed.md)
- [N912. An import passed over the row that it had listed for repair](N912-import-passes-a-repaired-row.md)
- [N920. A few fresh updates still waited for their shard's whole backlog](N920-fresh-updates-wait-behind-a-burst.md)
- [N930. `reconcile` could succeed and leave its entity parked](N930-reconcile-leaves-its-entity-parked.md)
- [N931. The guide to replacing a machine left out the step for `peers`](N931-replaced-sole-node-stays-a-peer.md)
- [N932. Single updates waited for minutes behind a bulk job](N932-bulk-job-keeps-the-front.md)
- [N933. A key column that was widened under `read_only` parked a later deletion](N933-read-only-server-delays-an-alteration.md)
- [N934. During a slow catch-up, an entity's second update can wait behind the backlog](N934-second-update-waits-for-the-backlog.md)
- [N935. On PostgreSQL, a spell of read-only still parks the deletion of a longer key](N935-read-only-postgres-delays-an-alteration.md)
- [N960. A database that was not seen to be empty passed for empty](N960-hidden-rows-pass-for-absent.md)
- [N961. `reconcile --all` called all settled, and left rows to be parked](N961-reconcile-skips-rows-whose-updates-lag.md)
- [N962. A renamed table got deleted rows back, and an empty one parked updates](N962-renamed-table-gets-deleted-rows-back.md)
- [N990. A restore dropped a field that the department never stores](N990-restore-drops-a-field-that-is-never-stored.md)
- [N963. A password that was wrong for 30 s got the account blocked](N963-wrong-password-blocks-the-account.md)
- [N964. A decision was booked as a charge](N964-decision-is-booked-as-a-charge.md)
- [N965. A resync overwrites what a department has put into its rows](N965-resync-overwrites-a-backfill.md)
- [N970. An entity's version goes back while a new cluster takes over its databases](N970-version-goes-back-during-a-take-over.md)
- [PR1. A leader that nobody could connect to kept its shard](PR1-unreachable-leader.md)
- [R1. An old disk beside a lost one lost updates with no alarm](R1-old-disk-and-lost-disk.md)
- [R1 and R4, their silence. "Stale, with your own token" always counted as delivered](R1-stale-with-a-taken-token.md)
- [R2, G4. After an override, the returning node acknowledged entries that it did not store](R2-silent-node-returns-ahead.md)
- [R3. The override did nothing for a replica that had its floor, and could go on without a node that answers](R3-override-does-nothing.md)
- [R4, G13, R7. An override could give tokens again, or make them go back](R4-second-override-repeats-tokens.md)
- [R5. A disk from the one-node time served alone, and could displace two good disks](R5-one-node-disk-serves-alone.md)
- [R6. A damaged last record passed for a torn write](R6-damaged-tail-passes-for-torn.md)
- [R8. A restart while another node is down stops their shards](R8-restart-while-another-is-down.md)
- [R9. One flipped bit in a border note deleted keys on all replicas](R9-flipped-bit-in-border-note.md)
- [R10. Damage in `state/` condemned a sound log](R10-rot-in-state-condemns-sound-log.md)
- [R11. A failed sync of a received snapshot was ignored](R11-failed-sync-of-received-snapshot.md)
- [R12. A node that caught up overflowed its disk, and died at every start](R12-catching-up-overflows-the-disk.md)
- [R13. After one flipped bit, a stand-in store started without writes that it had confirmed](R13-store-drops-confirmed-writes.md)
- [R14. With an IPv6 replication address, no snapshot could be fetched](R14-no-rebuild-over-ipv6.md)
- [R15. A machine that is reverted with its memory can lose updates](R15-machine-reverted-with-its-memory.md)
- [R16. A record file with an earlier file's content passed every check](R16-old-record-file-passes-for-sound.md)
- [S1. A leader whose disk hung never handed over](S1-hung-disk-keeps-leading.md)
- [S2. One full disk stopped all writes](S2-one-full-disk-stops-all-writes.md)
- [S3. The backlog's budget was fixed at a node's start](S3-backlog-budget-fixed-at-start.md)
- [S4. One update stopped a whole database](S4-one-update-stops-a-database.md)
- [S5. Four stuck rows stopped a whole database](S5-stuck-rows-stop-a-database.md)
- [S6. A down database kept a dead node from being replaced](S6-down-database-blocks-a-replacement.md)
- [S7. An importing database that was away blocked the others](S7-importing-database-blocks-others.md)
- [S8. A read stopped a node](S8-a-read-stops-a-node.md)
- [S9. A command in the middle of an upgrade stopped the old nodes](S9-command-in-mid-upgrade.md)
- [S10. Keyed patches filled the disk outside any budget](S10-receipts-fill-the-disk.md)
- [S11. Overrides across splits left keys out of service, and a slow copy never ended](S11-overrides-across-splits-and-slow-copies.md)
- [T1. A benchmark with any fault was clean, whatever failed](T1-any-fault-excuses-failures.md)
- [T2. The checker's rule for updates that a restore lost was looser than the promise](T2-loose-rule-for-restores.md)
- [T3. MariaDB's simulated power loss had been softened](T3-softened-power-loss.md)
- [T4. Two tests of moves could wait in vain](T4-two-tests-of-moves-time-out.md)
- [T5. `unavailable_ms` could far exceed what a report's windows showed](T5-unavailable-ms-disagrees.md)
- [W1. `update` returned a stale record after a pause](W1-stale-record-after-a-pause.md)
- [W2. Import corrupted binary columns on MariaDB](W2-import-corrupts-binary-columns.md)
- [W3. Key 0 of an `AUTO_INCREMENT` column inserted other rows](W3-key-zero-inserts-other-rows.md)
- [W4. An override after an import erased a row](W4-override-after-import-erases-a-row.md)
- [W5. Repairs took effect twice](W5-repairs-take-effect-twice.md)
- [X1. One patch of 274 bytes stopped every replica, and its shard was lost](X1-one-patch-destroys-a-shard.md)
- [X2. A page from any site overwrites a record](X2-web-page-overwrites-a-record.md)
- [X3. With DNS rebinding, a page reads records and gives orders](X3-web-page-reads-records-by-rebinding.md)
- [X4, J19. Requests that were padded with unknown fields filled the heap](X4-unknown-fields-exhaust-the-heap.md)
- [X5, X14. Calls that nothing counted filled the heap](X5-calls-that-nothing-counted.md)
- [X6. Eighteen bytes on the replication port reserved 64 MiB](X6-replication-port-allocates-on-a-header.md)
- [X7. No port asked who was there](X7-no-port-asks-who-is-there.md)
- [X8. `database check` ran any SQL](X8-database-check-runs-any-sql.md)
- [X9. `database check` read an endless file](X9-database-check-reads-an-endless-file.md)
- [X10. Any local user could read the records](X10-any-local-user-reads-the-records.md)
- [X11. The README's command ran what another local user had planted](X11-planted-cluster-folder-runs-code.md)
- [X12. A password with a slash in it passed the refusal](X12-password-in-url-reaches-logs.md)
- [X13. A deleted part came back from a receipt](X13-deleted-part-comes-back-from-a-receipt.md)
- [X15. A patient's value showed in status](X15-a-value-shows-in-status.md)
- [E3. A correct change of password got the account blocked](E3-new-password-locks-the-account.md)
- [E4 and E5. A pooler lost the settings](E4-pooler-loses-the-settings.md)
- [E11. A node's time zone kept it out of PostgreSQL](E11-nodes-time-zone-keeps-it-out.md)
- [E13. Giving a call up killed a stranger's session](E13-abort-kills-a-stranger.md)
- [K2. On the second engine, leaders can go on changing while large packets are lost](K2-large-packets-stall-a-shard.md)
- [K4. A standby's outage filled PostgreSQL with connections](K4-standby-outage-fills-postgres.md)
- [Races in tests that were found by reading](races-in-tests.md)
- [BK1. A restore drops a part's unmapped fields](BK1-restore-drops-unmapped-fields.md)
- [CL5. `edit` dropped events](CL5-edit-drops-events.md)
- [CL6. A repeat over HTTP was told to use a new key](CL6-repeat-over-http-is-told-to-use-a-new-key.md)
- [CL7. A command exited 0 without writing](CL7-write-command-exits-0-without-writing.md)
- [CO1. A wait called a lost order `applied`, and a kept one `lost`](CO1-wait-calls-a-lost-order-applied.md)
- [CO2. Locks that waited for a database that was down held others up](CO2-waiting-locks-hold-others-for-a-down-database.md)
- [CO3. A split forgot the pause of a restore](CO3-split-forgets-the-pause-of-a-restore.md)
- [CO5. A cut-off leader called its status complete](CO5-cut-off-leader-calls-its-status-complete.md)
- [CO7. Ten quiet days stalled a shard](CO7-quiet-days-stall-a-shard.md)
- [CO8. An outage filled the disks within its budget](CO8-outage-fills-the-disks-within-its-budget.md)
- [CO9. A delivered backlog kept its room](CO9-delivered-backlog-keeps-its-room.md)
- [CO10. A discarded backlog kept its room](CO10-discarded-backlog-keeps-its-room.md)
- [DB1. Keys behind the ready-made table were missed](DB1-keys-behind-the-ready-made-table-are-missed.md)
- [DB4. A deferrable key stopped every delivery](DB4-deferrable-key-stops-every-delivery.md)
- [DB5. A trigger's change was overwritten within a batch](DB5-triggers-change-is-overwritten-within-a-batch.md)
- [DB6. Two entities' events were interleaved](DB6-events-of-two-entities-are-interleaved.md)
- [DB7. A hyphen in a table's name hid its keys](DB7-hyphen-in-a-tables-name-hides-its-keys.md)
- [DC5. A wait said `applied` after a fail-over had lost the update](DC5-wait-says-applied-after-a-failover-lost-it.md)
- [DC6. A quick fail-over lost an update with no alarm](DC6-quick-failover-loses-an-update-with-no-alarm.md)
- [DC7. An accepted loss was called `applied`](DC7-accepted-loss-is-called-applied.md)
- [DC8. A resync books a charge to another insurer](DC8-resync-books-a-charge-to-another-insurer.md)
- [DC9. Keeping the row erases the part's unmapped fields](DC9-keep-row-erases-unmapped-fields.md)
- [DC10. Keeping the part deletes a row that no update deleted](DC10-keep-part-deletes-a-row-that-no-update-deleted.md)
- [DC11. A change of type let an update erase a correction](DC11-changed-type-lets-an-update-erase-a-correction.md)
- [DC12. Keys behind unreadable code were missed](DC12-keys-behind-unreadable-code-are-missed.md)
- [DC13. Times were read in the zone of the server's log](DC13-times-are-read-in-the-zone-of-the-log.md)
- [DC15. A table that became MyISAM got a charge twice](DC15-table-that-became-myisam-gets-a-charge-twice.md)
- [DC30. A killed resync called a booked charge `lost`](DC30-killed-resync-calls-a-booked-charge-lost.md)
- [DC31. A charge that was given up was booked](DC31-given-up-charge-is-booked.md)
- [DC32. A restore took imported rows with no alarm](DC32-restore-takes-imported-rows-with-no-alarm.md)
- [DR1. A repair that failed left false losses](DR1-failed-repair-leaves-false-losses.md)
- [DR3. A restart forgot the pause of a restore](DR3-restart-forgets-the-pause-of-a-restore.md)
- [DR4. The repair of one entity hid a whole restore](DR4-repair-of-one-entity-hides-a-restore.md)
- [DR5. A wait said `applied` for a row that was known to be behind](DR5-wait-says-applied-for-a-row-known-to-be-behind.md)
- [DR7. A resync breaks the order of a tied database](DR7-resync-breaks-the-order-of-a-tied-database.md)
- [DR9. A resync overwrites a row that is inserted meanwhile](DR9-resync-overwrites-a-row-inserted-meanwhile.md)
- [DR10. Keeping the row overwrites the row](DR10-keep-row-overwrites-the-row.md)
- [DR11. An event found another patient's part](DR11-event-finds-another-patients-part.md)
- [DR12. An ordered batch was not in order](DR12-ordered-batch-is-not-in-order.md)
- [DR13. The ready-made table took an event's change for its own](DR13-ready-made-table-takes-an-events-change-for-its-own.md)
- [DR14. A cascade freed a key unseen](DR14-cascade-frees-a-key-unseen.md)
- [DR15. A default hid a unique key](DR15-default-hides-a-unique-key.md)
- [DR20. A row had no guard after a lost fence](DR20-row-has-no-guard-after-a-lost-fence.md)
- [DR22. A policy for updates made a row look deleted](DR22-update-policy-makes-a-row-look-deleted.md)
- [E12. An ETag from a compressing proxy was refused](E12-etag-from-a-compressing-proxy.md)
- [E19. `database check` refused a table that keeps its history](E19-check-refuses-a-versioned-table.md)
- [E20. `database check` hid a missing replica identity](E20-check-hides-a-missing-replica-identity.md)
- [FD1. A policy for updates dropped a deletion](FD1-update-policy-drops-a-deletion.md)
- [FD2. A wider column hid a correction](FD2-widened-column-hides-a-change.md)
- [FD7. A frozen node kept its rows locked](FD7-frozen-node-keeps-its-rows-locked.md)
- [FD8. An import skipped keys of type `citext`](FD8-import-skips-keys-of-citext.md)
- [FD9. A procedure in another schema hid a key](FD9-procedure-in-another-schema-hides-a-key.md)
- [FD10. A rewritten table passed for empty](FD10-rewritten-table-passes-for-empty.md)
- [FD11. A cancelled commit counted without the replica](FD11-cancelled-commit-counts-without-the-replica.md)
- [FD12. A serializable database lost a dose](FD12-serializable-database-loses-a-dose.md)
- [FD13. Zero drew no number in a department's statement](FD13-zero-draws-no-id-in-a-statement.md)
- [FD15. Keeping a rewritten row deleted it](FD15-keeping-a-rewritten-row-deletes-it.md)
- [HU1. The advice after an unknown outcome doubled a charge](HU1-advice-after-unknown-doubles-a-charge.md)
- [HU2. `database check` missed the sequence of an event's table](HU2-check-misses-the-sequence-of-an-events-table.md)
- [HU6. `sslMode`, as the manual spelled it, was ignored](HU6-sslmode-as-the-manual-spells-it-is-ignored.md)
- [HU7. A miscased schema sent charges to another table](HU7-miscased-schema-sends-charges-to-another-table.md)
- [JB4. A trigger changed the ready-made table's value unnoticed](JB4-trigger-changes-the-value-of-the-ready-made-table.md)
- [JO1. Commands give up on a slow cluster](JO1-commands-give-up-on-slow-disks.md)
- [JO8, JO17. Two leads about repairs](JO8-leads-about-repairs.md)
- [ff --git a/targets/src/main/java/io/fencepost/targets/jdbc/delivery/Attempt.java b/targets/src/main/java/io/fencepost/targets/jdbc/delivery/Attempt.java](N442-digests.patch)
- [OP2. A new column passed for a renamed one](OP2-update-erases-a-column-that-looks-renamed.md)
- [OP3. A resync leaves a new table unfilled](OP3-resync-leaves-a-new-table-unfilled.md)
- [OP4. A resync skips `restore` behind an event](OP4-resync-skips-restore-behind-an-event.md)
- [OP5. A resync overwrites a corrected row that is behind](OP5-resync-overwrites-a-changed-row-that-is-behind.md)
- [OP6. Reconcile replaces a part that it never printed](OP6-reconcile-replaces-a-part-that-it-never-printed.md)
- [OP8. Reconcile delivers the parts that it passes over](OP8-reconcile-delivers-the-parts-that-it-passes-over.md)
- [OP9. A wait called a delivered event `lost`](OP9-wait-calls-a-delivered-event-lost.md)
- [OP14. A resync overwrites a corrected row behind own statements](OP14-resync-overwrites-a-corrected-row-behind-own-statements.md)
- [RC1. A later update turned `given_up` into `applied`](RC1-later-update-turns-given-up-into-applied.md)
- [ST3. A full backlog refused a healthy database](ST3-full-backlog-refuses-a-healthy-database.md)
- [ST4. The lag left out an outage of the nodes](ST4-lag-loses-an-outage-of-the-nodes.md)
- [TA4. A flipped bit let old disks serve](TA4-flipped-bit-in-the-lineage-ends-the-wait.md)
- [TA9. A patch tripled characters that it never touched](TA9-patch-triples-characters-that-it-never-touched.md)
- [TB1. PostgreSQL compared numbers as text](TB1-postgres-compares-numbers-as-text.md)
- [TB2. A switch-over lost a transaction that had begun](TB2-switch-over-loses-a-begun-transaction.md)
- [TB3. A resync overwrites a row that `read` shows as changed](TB3-resync-overwrites-a-row-that-read-shows-as-changed.md)
- [TB4. A policy hid rows from a department's `read` and `keys`](TB4-policy-hides-rows-from-read-and-keys.md)
- [TB5. The manual's `keys` skipped the keys below 1](TB5-manuals-keys-statement-skips-key-zero.md)
- [TB6. A repeat took its own commit for a stranger's](TB6-repeat-takes-its-own-commit-for-a-strangers.md)
- [TB7. A deletion passed over a row that was replaced](TB7-deletion-passes-over-a-row-that-is-replaced.md)
- [TB9. The updates of a batch shared a transaction's state](TB9-updates-of-a-batch-share-a-transactions-state.md)
- [TB10. A wait said `applied` for a table that was still empty](TB10-wait-says-applied-in-a-table-that-is-still-empty.md)
- [TB11. A rewritten table misled `add`, `resync` and `read`](TB11-rewritten-table-misleads-add-resync-and-read.md)
- [TB13. An event let an adoption replace a saved field](TB13-event-lets-adoption-replace-a-saved-field.md)
- [TB15. A URL's zone and a database's style of intervals were overridden](TB15-zone-and-interval-style-are-overridden.md)
- [TB16. `ROW_COUNT()` differed in a procedure](TB16-row-count-differs-in-a-procedure.md)
- [TB17. `edit` ignored a stale version](TB17-edit-ignores-the-version-that-it-is-given.md)
- [TB19. Miscased demands on a login were ignored](TB19-miscased-demands-on-a-login-are-ignored.md)
- [TB20. A quiet procedure hid a cancelled wait](TB20-quiet-procedure-hides-a-cancelled-wait.md)
- [TB22. A policy dropped a statement](TB22-policy-drops-an-events-statement.md)
- [TB23. A department's `read` mangled text that was not UTF-8](TB23-own-read-mangles-text-that-is-not-utf8.md)
- [TC1. A wait called an order `applied` that went with the disks](TC1-wait-calls-an-order-applied-that-went-with-the-disks.md)
- [TC2. A resync overwrites a change behind own statements](TC2-resync-overwrites-a-change-behind-own-statements.md)
- [TC3. A give-up blinds verify to own statements](TC3-give-up-blinds-verify-to-own-statements.md)
- [TC4. Verify passes the wrong row of a busy entity](TC4-verify-passes-a-busy-entitys-wrong-row.md)
- [TC5. A removal drops losses that nobody has accepted](TC5-remove-drops-unaccepted-losses.md)
- [TC8. An event made an unadopted row pass for absent](TC8-event-makes-an-unadopted-row-pass-for-absent.md)
- [TC10. A resync decoded an old escape](TC10-keeping-the-part-decodes-an-old-escape.md)
- [TC12. A removal drops a part that was given up](TC12-remove-drops-a-given-up-part-of-own-statements.md)
- [TC13. A row that was marked as deleted kept an import from ending](TC13-soft-deleted-row-keeps-an-import-from-ending.md)
- [TC15. `database check` passed a database that the upgrade stopped](TC15-check-passes-a-database-that-the-upgrade-stops.md)
- [TC17. Keeping changed rows erases fields that were never written](TC17-keeping-changed-rows-erases-unwritten-ones.md)
- [TC18. An adoption undid a saved null](TC18-adoption-undoes-a-saved-null.md)
- [TC19. A move in mid-import hid the other rows](TC19-move-in-mid-import-hides-the-other-rows.md)
- [UA1. A temporal table lost versions](UA1-history-trigger-misses-a-batchs-versions.md)
- [UA2. A setting with a computed name leaked to later updates](UA2-setting-with-a-computed-name-reaches-later-updates.md)
- [UA4. A row that moved behind its view or parent passed for absent](UA4-rows-that-move-behind-a-read-pass-for-absent.md)
- [UA6. The order was dropped wherever a statement named the entity](UA6-order-is-dropped-where-a-statement-names-the-entity.md)
- [UA8. A closed catalogue stopped all deliveries](UA8-upgrade-stops-a-database-that-hides-its-code.md)
- [UA9. A harmless policy stopped a database](UA9-upgrade-stops-statements-that-no-policy-affects.md)
- [UB1. Keeping a row brings back a removed field](UB1-restore-brings-back-a-removed-field.md)
- [UB2. A number turned the text beside it into a number](UB2-number-turns-the-text-beside-it-into-a-number.md)
- [UB3. Numbers from a subquery compared as text](UB3-numbers-from-a-subquery-compare-as-text.md)
- [UB4. A lax MariaDB cut a statement's values](UB4-lax-mariadb-cuts-a-statements-values.md)
- [UB5. A lost fence lets a resync overwrite an imported row](UB5-lost-fence-lets-resync-overwrite-an-imported-row.md)
- [UB6. Reads and triggers ran under Fencepost's settings](UB6-read-and-triggers-run-under-our-settings.md)
- [UB8. Behind a pooler, a default was repeated that the account may not set](UB8-pooler-repeats-a-default-that-the-account-may-not-set.md)
- [UC1. A lock never came from distant databases](UC1-lock-never-comes-from-distant-databases.md)
- [UC3. A lock passed an imported row that had gone back](UC3-lock-passes-an-imported-row-that-went-back.md)
- [UC5. A long wait said `delivered` under the alarm](UC5-long-wait-says-delivered-under-the-alarm.md)
- [UC6. A given-up part held an entity's waits back for good](UC6-accepted-give-up-holds-locks-after-a-move.md)
- [UP3. Two upgraded databases shared their digests](UP3-upgraded-databases-share-their-digests.md)
- [UP5. A trigger saw the previous token](UP5-trigger-sees-the-previous-token.md)
- [VA1. A lax MariaDB converted a value to another](VA1-lax-mariadb-stores-a-failed-conversion.md)
- [VA2. A space after a function's name stopped a database](VA2-upgrade-stops-a-statement-with-a-space-after-a-function.md)
- [BK2. A restore repeats events over an emptied fence](BK2-restore-repeats-events-over-an-emptied-fence.md)
- [BK3. A node that starts on a full disk passes nothing on](BK3-node-started-on-a-full-disk-passes-nothing-on.md)
- [BK4. An emptied node joins with the other engine](BK4-emptied-node-joins-with-the-other-engine.md)
- [BK5. A second upgrade takes every disk for lost](BK5-second-upgrade-takes-every-disk-for-lost.md)
- [BK6. A restore misses the entities that have only events](BK6-restore-misses-entities-with-only-events.md)
- [CL1. A patch lost its place in line](CL1-patch-loses-its-place-in-line.md)
- [CL2. The Python client failed once the main thread had ended](CL2-python-client-fails-once-the-main-thread-ends.md)
- [CL3. A forked child deafened its parent's Python client](CL3-forked-child-deafens-its-parents-client.md)
- [CL4. Short calls never left a frozen node](CL4-short-calls-never-leave-a-silent-node.md)
- [CL8. A detour could pass bytes on without their hello](CL8-detour-passes-bytes-without-the-hello.md)
- [CL9. An operator's certificate could override the guard](CL9-operator-overrides-the-guard.md)
- [CO4. A node that missed a split waited for a dead one](CO4-node-that-missed-a-split-waits-for-a-dead-one.md)
- [CO6. Waits behind a long backlog stopped the shard](CO6-waits-behind-a-long-backlog-stop-the-shard.md)
- [DB2. A table's lock parked a valid history](DB2-table-lock-parks-a-valid-history.md)
- [DB3. One busy entity stopped a tied database](DB3-one-busy-entity-stops-a-tied-database.md)
- [DB8. A reset connection parked a valid history](DB8-reset-connection-parks-a-valid-history.md)
- [DC1. An override answered with old and absent records](DC1-override-answers-with-old-and-absent-records.md)
- [DC2. Old disks served while the newer mark was slow or down](DC2-old-disks-serve-when-the-newer-mark-is-slow-or-down.md)
- [DC3. A row's lock parked a valid history](DC3-row-lock-parks-a-valid-history.md)
- [DC4. A clock that was ahead parked a valid history](DC4-clock-skew-parks-a-valid-history.md)
- [DC14. The repair of a lost fence books a charge twice](DC14-repair-of-a-lost-fence-books-a-charge-twice.md)
- [DC16. A silent store passed for empty](DC16-silent-store-passes-for-empty.md)
- [DC17. Made-up keys shut out every real one](DC17-default-patches-shut-out-every-key.md)
- [DC20. A catch-up starved live updates beside a unique key](DC20-catch-up-starves-live-updates-beside-a-unique-key.md)
- [DC23. One slow update showed its database as down](DC23-one-slow-update-shows-its-database-as-down.md)
- [DC25. Certificates expired with no sign](DC25-certificates-expire-with-no-sign.md)
- [DR2. A restored cluster calls a given-up order applied](DR2-restored-cluster-calls-a-given-up-order-applied.md)
- [DR18. A lock of 400 ms parked a valid history](DR18-short-lock-parks-a-valid-history.md)
- [DR23. An emptied table of events' tokens runs an event twice](DR23-emptied-table-of-event-tokens-runs-an-event-twice.md)
- [DR24. A take-over misses the entities that have only events](DR24-take-over-misses-entities-with-only-events.md)
- [E14. Two nodes that swapped addresses were never reached again](E14-two-nodes-swap-addresses.md)
- [HU3. Running nodes never read the hosts file again](HU3-running-nodes-never-read-the-hosts-file-again.md)
- [HU4. A node listened only on Debian's loopback name](HU4-node-listens-on-debians-loopback-name.md)
- [HU5. An old node never reached an added one](HU5-old-node-never-reaches-an-added-one.md)
- [HU8. Python refused a subordinate CA](HU8-python-refuses-a-subordinate-ca.md)
- [JB2. A restore repeats events over a partly emptied fence](JB2-restore-repeats-events-over-a-partly-emptied-fence.md)
- [JB3. A new leader left fresh updates behind the backlog](JB3-new-leader-leaves-fresh-updates-behind-the-backlog.md)
- [JH3. The node of a losing override exits](JH3-node-of-a-losing-override-exits.md)
- [JO19. A cut link left its two ends without answers](JO19-cut-link-leaves-its-ends-without-answers.md)
- [CO11. A node that stood aside kept a delivered backlog](CO11-node-that-stands-aside-keeps-a-delivered-backlog.md)
- [JH9. A node exited over a split that was given up](JH9-node-exits-over-a-split-that-was-given-up.md)
- [JT4. A pause waited for a node that was named as stopped](JT4-pause-waits-for-a-stopped-node.md)
- [Z11. The case missed its own split](Z11-case-misses-its-split.md)
- [XB8. A paused database does not end the wait after a reboot](XB8-database-that-answers-does-not-end-the-wait.md)
- [JO2. A slow leader keeps its shard on the default engine](JO2-slow-leader-keeps-its-shard.md)
- [JH13. A caller that hangs up as its grant leaves holds up the next](JH13-caller-hangs-up-as-its-grant-leaves.md)
- [JS4. One caller takes the whole budget for requests](JS4-one-caller-takes-the-whole-budget.md)
- [JH16. An election makes a copy begin again](JH16-election-restarts-a-copy.md)
- [JO18. A failover adds to the wait for a row](JO18-failover-adds-to-the-wait-for-a-row.md)
- [JO20. A flood on one entity was said to delay the others](JO20-flood-on-one-entity-delays-the-others.md)
- [JO7. Two restarts beside a dead node were said to take too long](JO7-restarts-beside-a-dead-node-take-long.md)
- [JH14. The memory of many shards may add up](JH14-shards-memory-adds-up.md)
- [JO23. A late call of placement may add a learner](JO23-late-call-adds-a-learner.md)
- [DOC21. A full backlog refuses an update whole](DOC21-full-backlog-refuses-an-update-whole.md)
- [JO22. A full budget of receipts outlasts its keys](JO22-full-budget-of-receipts-outlasts-its-keys.md)
- [JH10. A lost child is not founded beside a suspended voter](JH10-suspended-voter-keeps-a-child-lost.md)
- [JH11. A converted follower halts at every start](JH11-converted-follower-halts-at-every-start.md)
- [JH12. A rotten copy ranks best in an override](JH12-rotten-copy-ranks-best.md)
- [JS5. A cluster's folder could be swapped after its check](JS5-cluster-folder-can-be-swapped.md)
- [JS6. A trigger's words and a part's control characters were shown](JS6-borrowed-error-shows-a-value.md)
- [OP10. A former folder kept its own notes](OP10-old-folder-keeps-its-own-notes.md)
- [OP11. The first event stops an upgraded database](OP11-first-event-stops-an-upgraded-database.md)
- [OP12. An import misses a token without a row](OP12-import-misses-a-token-without-a-row.md)
- [OP13. An old give-up parks an imported row](OP13-old-give-up-parks-an-imported-row.md)
- [RC2. The repeat of a saved write was refused for its wait](RC2-repeat-is-refused-for-its-wait.md)
- [RC3. A leader without large packets saved nothing](RC3-leader-without-large-packets-saves-nothing.md)
- [RC4. With slow syncs no successor was elected](RC4-slow-syncs-elect-no-successor.md)
- [RC5. A leader that was cut from a database kept its queue](RC5-leader-cut-from-a-database-keeps-its-queue.md)
- [RC6. A restart in a split waited for a dead node](RC6-restart-in-a-split-waits-for-a-dead-node.md)
- [ST1. Each wait kept a copy of a large update](ST1-waits-keep-a-copy-of-a-large-update.md)
- [ST2. Waits for a down database shut all callers out](ST2-waits-for-a-down-database-refuse-all-callers.md)
- [ST5. Refused waits flooded the shard](ST5-refused-waits-flood-the-shard.md)
- [ST7. Parsed events exhausted the heap](ST7-structured-events-stall-the-leader.md)
- [TA2. Reverted machines answered before they read a mark](TA2-reverted-machines-answer-before-they-read-a-mark.md)
- [TA3. A reverted machine voted with a peer that had slept](TA3-reverted-machine-votes-with-a-peer-that-slept.md)
- [TA5. Tokens went back without a database](TA5-tokens-go-back-without-a-database.md)
- [TA6. A new cluster took low tokens from the clock](TA6-new-cluster-takes-low-tokens-from-the-clock.md)
- [TA7. Pause exits 0 before a commit lands](TA7-pause-exits-0-before-a-commit-lands.md)
- [TA8. A clock that was set back hid the age of a backlog](TA8-clock-set-back-hides-the-age-of-a-backlog.md)
- [TA10. A slow link beside a dead node answered no read](TA10-slow-link-beside-a-dead-node-answers-no-read.md)
- [TB14. The Java client mixed two upgraded clusters](TB14-java-client-mixes-two-upgraded-clusters.md)
- [TB18. Python failed on a deep part](TB18-python-fails-on-a-deep-part.md)
- [TB21. The Java client kept a way that lost large packets](TB21-java-client-keeps-a-way-that-loses-large-packets.md)
- [TC6. After receipts are lost, a key runs its patch again](TC6-restore-runs-a-newer-key-again.md)
- [TC7. An older state replaced the newer backup](TC7-older-state-replaces-the-newer-backup.md)
- [TC9. A lost row of the fence repeats a first update](TC9-lost-fence-row-repeats-a-first-update.md)
- [TC11. A repeat after lost disks doubled an order](TC11-repeat-after-lost-disks-doubles-an-order.md)
- [TC14. Verify misses a loss that is still queued](TC14-verify-misses-a-loss-that-is-still-queued.md)
- [TC16. Silent voters confirmed a change after an override](TC16-silent-voters-confirm-a-change-after-an-override.md)
- [UB7. A pooled session kept another's own setting](UB7-pooled-session-keeps-anothers-own-setting.md)
- [UC2. A lock passes a column or table that is still empty](UC2-lock-passes-a-column-or-table-that-is-still-empty.md)
- [UC4. A restore to before any mark hid an import](UC4-restore-to-before-any-mark-hides-an-import.md)
- [UI1. A key with two dots could not be looked up](UI1-key-with-dots.md)
- [UI2. Busy entities hid a stuck one](UI2-busy-entities-hide-a-stuck-one.md)
- [UI3. A node was shown as a lock's holder](UI3-node-shown-as-holder.md)
- [UI4. An entity was not named between its callers' waits](UI4-entity-unnamed-between-waits.md)
- [UI5. All was well although nobody could get a lock](UI5-refused-tries-go-unseen.md)
- [UI6. Repeats and tests counted as updates](UI6-repeats-count-as-updates.md)
- [UI7. A phone cut a version off](UI7-phone-cuts-a-version-off.md)
- [UI8. The verdict and its advice did not fit](UI8-verdict-does-not-fit.md)
- [UP1. A second upgrade halted every shard](UP1-second-upgrade-halts-every-shard.md)
- [UP2. A copy from before the upgrade waited for no database](UP2-copy-from-before-the-upgrade-waits-for-no-database.md)
- [UP4. An upgrade stopped a view with rules](UP4-upgrade-stops-a-view-with-rules.md)
- [VB1. A resync frees the lock of an imported row that went back](VB1-resync-frees-the-lock-of-an-imported-row-that-went-back.md)
- [VB2. Keeping rows erases a field that statements never wrote](VB2-keeping-rows-erases-a-field-that-statements-never-wrote.md)
- [VB3. Keeping a row erases a nested field that `read` never gives](VB3-keeping-a-row-erases-a-nested-field-that-read-never-gives.md)
- [WA1. A policy dropped a query, or an event on the mapped table](WA1-policy-drops-a-select-or-an-event-on-the-mapped-table.md)
- [WA2, XC1. MariaDB cuts a value, and leaves no warning](WA2-lax-procedure-cuts-a-value.md)
- [WA3. PostgreSQL took numbers for text or floats](WA3-postgres-takes-numbers-for-text-or-floats.md)
- [WA4. The order was dropped where a read was missed](WA4-order-is-dropped-where-a-read-is-missed.md)
- [WA5. A versioned table missed a batch's versions](WA5-versioned-table-misses-a-batchs-versions.md)
- [WA6. A resync breaks the order of a database that is ordered in doubt](WA6-resync-breaks-the-order-of-a-doubted-database.md)
- [WA7. A department's read ignored MariaDB's warnings](WA7-own-read-ignores-mariadbs-warnings.md)
- [WA8. Keys of char(n) were imported with their padding](WA8-own-keys-of-char-are-imported-with-their-padding.md)
- [WA9. A strict MariaDB cut a value with a warning](WA9-strict-mariadb-cuts-a-value-with-a-warning.md)
- [WA11. A lock dropped a DELETE IGNORE](WA11-lock-drops-a-delete-ignore.md)
- [WA12. An exclusion against other entities was not ordered](WA12-exclusion-against-other-entities-is-not-ordered.md)
- [WB1. An event finds no row in a table that is still empty](WB1-event-finds-no-row-in-a-table-that-is-still-empty.md)
- [WB2. An event lets keeping rows delete an unfilled part](WB2-event-lets-keeping-rows-delete-an-unfilled-part.md)
- [WB3. A wait called a delivered order given up after an override](WB3-wait-calls-a-delivered-order-given-up-after-an-override.md)
- [WB4. A resync passes an imported row that has an update queued](WB4-resync-passes-an-imported-row-that-has-an-update-queued.md)
- [WB5. An event runs without the imported row that a restore took](WB5-event-runs-without-the-imported-row-that-a-restore-took.md)
- [WB6. A resync overwrites a changed row of a tied table](WB6-resync-overwrites-a-corrected-row-beside-a-unique-key.md)
- [WB7. A field that moves to a new column passes for erased](WB7-field-that-moves-to-an-empty-column-passes-for-cleared.md)
- [WB8. A restore adopts the rows of a table that was left](WB8-restore-adopts-the-rows-of-a-table-that-was-left.md)
- [WB9. A fail-over during a resync left lost updates unlisted](WB9-fail-over-during-a-resync.md)
- [UA5. A column's new type parked rows that nobody had changed](UA5-converted-column-parks-rows.md)
- [V28, V35. `check` and `reconcile` kept the weaker of two sentences](V28-weaker-sentences-of-check-and-repairs.md)
- [YC2, YC3. Updates that had arrived were listed as lost for sure](YC2-arrived-updates-are-listed-as-lost.md)
- [RS1. After an override, a write id ran its patch again](RS1-write-id-runs-again-after-an-override.md)
- [RS2. A restored cluster called an order applied that was given up after the backup](RS2-restore-calls-a-later-give-up-applied.md)
- [RS3. A restore brought back a part that was deleted in another table](RS3-restore-revives-a-row-deleted-after-a-move.md)
- [RS4. A state from before an override replaced the newer backup](RS4-state-from-before-an-override-replaces-the-backup.md)
- [JL6. A founder without the first snapshot counts as sound (no loss reproduced)](JL6-founder-without-the-first-snapshot.md)
- [WC1. A try slipped out while a give-up was being logged](WC1-try-slips-out-while-a-give-up-is-logged.md)
- [XB5. A last mark hid the restore of imported rows](XB5-last-mark-hides-the-restore-of-imported-rows.md)
- [XB6. Tokens never leapt when a guessed database answered](XB6-tokens-never-leap-when-a-guessed-database-answers.md)
- [XB7. An override kept an old part that was queued in the copy](XB7-override-keeps-an-old-part-that-was-queued-in-the-copy.md)
- [ST6. Rejected updates hold up valid ones](ST6-rejected-updates-hold-up-valid-ones.md)
- [WA10. A scratch table showed its database as down](WA10-scratch-table-shows-its-database-as-down.md)
- [DR19. A lock on an unrelated table turned a locked row into an outage](DR19-unrelated-table-lock-makes-an-outage.md)
- [DOC22, JO16. A deletion stayed parked after a backup](DOC22-deletion-stays-parked-after-a-backup.md)
- [A deferred key passed a procedure's handler](deferred-key-passes-its-handler.md)
- [DOC26. A restarted node may exceed its connections](DOC26-restarted-node-exceeds-its-connections.md)
- [JH6. One barred leader may stop an ordered database](JH6-one-barred-leader-stops-an-ordered-database.md)
- [YB1. Changes of shared rows passed for an entity's own](YB1-shared-row-passes-for-the-entitys-own.md)
- [YB2. A partition passed for a table that nobody writes](YB2-partition-hides-a-read-and-a-foreign-key.md)
- [YB3. Two spellings passed for two tables](YB3-capital-in-a-tables-name-hides-its-keys.md)
- [YB9. A history lost versions of a backlog](YB9-history-trigger-still-misses-a-batchs-versions.md)
- [OP7. A lost table of event tokens lists false losses](OP7-lost-table-of-event-tokens-lists-false-losses.md)
- [XA1. A Python patch was too old for a shard that had been down](XA1-python-patch-is-too-old-for-a-shard-that-was-down.md)
- [XA2. One node's old password kept all from a database](XA2-one-nodes-old-password-keeps-all-from-a-database.md)
- [XB3. An upgrade beside an older store halted a sound shard](XB3-idle-mark-halts-a-shard-beside-an-earlier-store.md)
- [XB4. A whole restore parked events that were never offered](XB4-plain-restore-parks-updates-that-were-never-sent.md)
- [XC2. Reconcile does not find an imported row that is behind](XC2-reconcile-behind-passes-an-imported-row-that-is-behind.md)
- [HU9. Steps of deploying failed or misled](HU9-steps-of-deploying-fail-or-mislead.md)
- [V22. A short time for keys let a client's own retry run again](V22-short-key-time-lets-a-retry-run-again.md)
- [XD1. Old disks leave delivered updates parked](XD1-old-disks-leave-delivered-updates-parked.md)
- [XD2. A write with a wait is saved in the middle of an upgrade](XD2-write-with-a-wait-is-saved-in-mid-upgrade.md)

## What they cost together in speed

`./fencepost bench workloads/peak-short.json` ran three times on each of two commits, in turn, on one machine with 32 cores. All six verdicts were clean.
The nodes spent 284 to 286 µs of processor time on an operation at `ceda6a0`, and 275 to 287 µs at `804b5d4`, which is no measurable change. The callers' waits were not compared.
The fixes of the W, S, H and T bugs are in both commits. [The table of costs](../costs-of-the-fixes.md#measured) has later figures.
- [YB4. MariaDB emptied the parameters in a list of values](YB4-list-of-values-empties-its-parameters.md)
- [YB5. A number was text beside an absent field](YB5-number-is-text-beside-an-absent-field.md)
- [YB6, YB12. A procedure skipped a locked row](YB6-procedure-skips-a-locked-row.md)
- [AB4. A full partition of history parked every update](AB4-full-history-partition-parks-every-update.md)
- [AB6. A fraction between whole numbers was rejected](AB6-fraction-between-whole-numbers-is-rejected.md)
- [AB9. A reworded time-out parks a valid update](AB9-reworded-lock-time-out-parks-for-good.md)
- [YB13. A test of a date parks a valid update](YB13-test-of-a-date-parks-a-valid-update.md)
- [YB8. A fraction beside a whole number was rejected](YB8-fraction-beside-a-whole-number-is-rejected.md)
- [YB10. A position was taken for a name](YB10-position-is-taken-for-a-name.md)
- [YB11. MariaDB alters a boolean and a fraction of a second](YB11-mariadb-alters-a-boolean-and-a-fraction.md)
- [YC4. Giving an update up cancelled a restore](YC4-giving-up-cancels-a-restore.md)
- [ZB1. The fixes of YB8 and YB10 rounded a fraction, and parked two joined numbers](ZB1-computed-fraction-is-rounded-unseen.md)
- [ZB3. A department's own warning parked an update](ZB3-departments-own-warning-parks-an-update.md)
- [ZA6. A write id runs again after a take-over](ZA6-write-id-runs-again-after-a-take-over.md)
- [ZC2. A node stays sick while half of its backlog waits](ZC2-node-stays-sick-while-half-its-backlog-waits.md)
- [ZC3. A lock waits behind its own lost copy](ZC3-lock-waits-behind-its-own-copy.md)
- [YA1. Patches end unknown after a partial outage](YA1-patches-end-unknown-after-a-partial-outage.md)
- [ZB4. Independent entities could not be declared so](ZB4-independent-entities-cannot-be-declared.md)
- [AB1. A name that looked like a keyword hid a read](AB1-table-named-order-hides-a-read.md)
- [AB2. A key behind a cascade tied nothing](AB2-key-behind-a-cascade-is-not-ordered.md)
- [AB3. A row of two entities passed for one's own](AB3-row-of-two-entities-passes-for-ones-own.md)
- [AB5. A policy, a shared number or a replaced parameter went unordered](AB5-order-is-dropped-for-a-policy-or-a-shared-number.md)
- [ZB5. A trigger's new table was rolled back for ever](ZB5-triggers-new-table-rolls-back-for-ever.md)
- [ZB6. A procedure's rollback broke the sifting](ZB6-procedures-rollback-breaks-the-sifting.md)
- [YC1. After an override, a given-up order was called applied](YC1-override-calls-a-given-up-order-applied.md)
- [ZA1, ZA2. A plain import put keys in doubt](ZA1-plain-import-doubts-keys.md)
- [ZA3. A key ran again after a resync and a take-over](ZA3-key-runs-again-after-a-resync-and-a-take-over.md)
- [AC1. An undecided part could not be given up](AC1-undecided-part-cannot-be-given-up.md)
- [AC3. Verify and resync passed a restored row whose entity had a part queued](AC3-resync-passes-a-restored-table-whose-part-is-queued.md)
- [AC5. An override took back a part that its log had](AC5-override-takes-back-a-part-that-its-log-has.md)
- [AA1. A patch was refused for the backlog of a part that it only tested](AA1-tested-part-is-refused-for-its-backlog.md)
- [AA2. Large rows stopped every wait](AA2-large-rows-stop-every-wait.md)
- [AA3. A reused key took another database for the same](AA3-key-takes-another-database-for-the-same.md)
- [AA4. A parked entity's backlog refused its own reconciliation](AA4-parked-entitys-budget-refuses-its-reconcile.md)
- [AB7. The history of a shared row lost versions](AB7-history-of-a-shared-row-loses-versions.md)
- [AB8. A history that went by a stamped column lost versions](AB8-history-by-a-stamped-column-loses-versions.md)
- [AC4. An event ran on a restored row that a resync had passed](AC4-event-runs-on-a-row-that-resync-passed.md)
- [ZA3. A key runs again after a resync and a take-over](ZA3-key-runs-again-after-a-resync-and-a-take-over.md)
- [AC2. Removing and adding a database forgot its lost receipts](AC2-second-add-forgets-lost-receipts.md)
- [KY1. A library's own key was unknown for a day](KY1-made-up-key-is-unknown-after-a-take-over.md)
- [KY2. A restored cluster called an update applied that `reconcile` had passed over](KY2-restore-calls-a-passed-over-update-applied.md)
- [AD1. A plain trigger left an ordered database one update for each commit](AD1-plain-trigger-leaves-one-update-for-each-commit.md)
- [A union with a list of values was refused on MariaDB](union-of-values-has-two-columns-of-one-name.md)
- [AA5. Deletions filled the budget of keys](AA5-deletions-fill-the-budget-of-keys.md)
- [AB10. A key that was passed by name dropped the order](AB10-key-that-is-passed-by-name-drops-the-order.md)
- [AB11. One statement cuts two keys to one row](AB11-one-statement-cuts-two-keys-to-one-row.md)
- [AE1. A whole second got six zeros on MariaDB](AE1-whole-second-gets-six-zeros.md)
- [AE2. Plain schemas were ordered](AE2-plain-audit-trigger-orders-its-database.md)
- [AE3. Others' waits for locks park a slow procedure](AE3-others-lock-waits-stop-a-slow-procedure.md)
- [AF1. A repair wrote a part without its key](AF1-key-runs-again-after-a-reconciled-conflict.md)
- [AF2. A mapped table's trigger lost versions of a shared row](AF2-mapped-tables-trigger-loses-a-shared-history.md)
- [AF3. A trigger's MERGE lost versions of a shared row](AF3-merge-in-a-trigger-loses-a-shared-history.md)
- [AF4. Time arithmetic lost its fraction again](AF4-fraction-is-lost-behind-date-add.md)
- [LA2. A restored cluster called an order applied that its database had lost](LA2-restored-cluster-calls-a-lost-order-applied.md)
- [LA3. After an override, a write id ran again if the wall clocks had gone back](LA3-write-id-runs-again-after-a-clock-is-set-back.md)
- [LA4. A plain resync booked an undecided charge again](LA4-plain-resync-books-an-undecided-charge-again.md)
- [LB1. A backup took every leader down](LB1-backup-takes-every-leader-down.md)
- [LB2. `--follow` kept a rotten file](LB2-follow-keeps-a-rotten-file.md)
- [LB3. `--follow` went on without its lock](LB3-follow-goes-on-without-its-lock.md)
- [LB4. A slow folder failed every later backup](LB4-slow-folder-fails-every-later-backup.md)
- [LB5. Each backup left one more file open](LB5-each-backup-leaves-a-file-open.md)
- [LB6. A bad sector kept a node out for good](LB6-bad-sector-keeps-a-node-out-for-good.md)
- [LB7. A wide mapped table could not be verified](LB7-wide-table-cannot-be-verified.md)
- [LB8. A restore took an unsplit parent for its child](LB8-restore-takes-an-unsplit-parent-for-its-child.md)
- [LC1. A mistyped weight cost a valid order](LC1-mistyped-weight-costs-an-order.md)
- [LC2. After a restore, a recently updated patient could not be read](LC2-restore-cannot-adopt-a-row-whose-read-lacks-a-field.md)
- [LC3. A change of telephone number erased an allergy](LC3-telephone-number-erases-an-allergy.md)
- [LC4. An update that arrived was called lost](LC4-update-that-arrived-is-called-lost.md)
- [LC5. One update could not delete a row and its children](LC5-one-update-cannot-delete-a-row-and-its-children.md)
- [MB1 and MB3. The guard missed a row that came before the first part, and removals](MB1-guard-misses-a-row-that-came-before-the-first-part.md)
- [MB2. An update of a table named `settlements` was not seen](MB2-update-of-a-table-named-settlements-is-not-seen.md)
- [MB4 and MB5. A handler hid a deadlock](MB5-handler-hides-a-deadlock.md)
- [MB6. The search for lax code missed an accent and a comment](MB6-lax-code-behind-an-accent.md)
- [MA4. Disks that failed for a moment made the shards wait for an operator](MA4-failed-sync-waits-for-an-operator.md)
- [MA5. A database at a new address could not end the wait after a reboot](MA5-moved-database-cannot-end-the-wait.md)
- [MB7. A restored cluster called reconciled updates given up](MB7-restore-calls-a-reconciled-order-given-up.md)
- [MC1. The guard missed a change that was committed during the delivery](MC1-change-during-a-delivery-is-overwritten.md)
- [MC2. A handler hid a deadlock that PostgreSQL reported before doubt began](MC2-early-deadlock-stays-hidden.md)
- [MC3. A strict MariaDB routine selected a cut value into a variable](MC3-select-into-cuts-a-value.md)
- [MC4. A cascade from an index that is not unique passed for no tie](MC4-unseen-cascade-from-a-plain-index.md)
- [MC5. Calls for the status starved the placement group, and an override left its imports](MC5-status-starves-the-placement-group.md)
- [NA1. A lost answer in a lane parked updates that had arrived](NA1-lost-answer-in-a-lane-parks-applied-updates.md)
- [TA1. Old disks lost what no database had marked](TA1-old-disks-lose-what-no-database-has-marked.md)
- [A department's statements took one commit for each update](notes-of-statements-miss-their-rows.md)
- [A resync took a slow backlog for a refusal](resync-takes-a-backlog-for-a-refusal.md)
- [N986. A tied update passed what MariaDB had lost](N986-tied-update-passes-what-mariadb-has-lost.md)
- [ND1. A refused removal left a gap in the history](ND1-refused-removal-left-a-gap-in-the-history.md)
- [ND2. A deletion cascaded to a child that had just been committed](ND2-deletion-cascaded-to-a-new-child.md)
- [ND3. A repeated patch told that a hidden part had existed](ND3-repeat-told-of-a-hidden-part.md)
- [ND4. A child row under another spelling of its parent's key was missed](ND4-child-under-another-spelling.md)
- [ND5. Children that refer to a serial number went to another patient](ND5-children-of-a-serial-number.md)
- [QA1. Idle weeks filled the heap with the log's index](QA1-index-of-the-log-fills-the-heap.md)
- [QA2. A long stall slowed later elections](QA2-long-stall-slows-later-elections.md)
- [QA3. A power cut under overload waits for an operator](QA3-overload-makes-a-power-cut-wait-for-an-operator.md)
- [QB1. A locked pulse held up moves behind own statements](QB1-locked-pulse-holds-a-procedures-moves.md)
- [QB10. A shared statement mixed up the settings of triggers](QB10-shared-statement-mixes-triggers-settings.md)
- [QB2. A locked pulse held up moves on MariaDB](QB2-locked-pulse-holds-mariadbs-moves.md)
- [QB3. A tying field in a text column was missed](QB3-tying-field-in-a-text-column-is-missed.md)
- [QB4. An untied charge overtook the transfer that it needed](QB4-untied-charge-overtakes-a-tied-transfer.md)
- [QB5. A trigger got another patient's number](QB5-after-trigger-gets-another-patients-number.md)
- [QB6. A default got another patient's number](QB6-default-gets-another-patients-number.md)
- [QB8. A deletion's event ran without its row](QB8-deletions-event-runs-without-its-row.md)
- [QB9. The catch-up of ordered databases exhausted the heap](QB9-catch-up-of-ordered-databases-exhausts-the-heap.md)
- [QC1. Kept updates expired while a replica awaited its promotion](QC1-kept-updates-expire-while-a-replica-awaits-its-promotion.md)
- [QC2. Kept updates expired during a restore](QC2-kept-updates-expire-during-a-restore.md)
- [QC3. A repeated rewind ended the alarm over lost updates](QC3-repeated-rewind-ends-the-alarm-over-lost-updates.md)
- [QC4. A catch-up was not kept](QC4-catch-up-is-not-kept.md)
- [QC6. A switch-over ran an undecided charge again](QC6-switch-over-runs-an-undecided-charge-again.md)
- [QC7. Status showed a window that no node kept](QC7-status-shows-a-window-that-no-node-keeps.md)
- [QC8. An unasked rewind went on after a pause](QC8-unasked-rewind-goes-on-after-a-pause.md)
- [QD1. A restore from a survivor called an undelivered order applied](QD1-restore-trusts-a-void-tail.md)
- [QF1. A rewind deleted the kept updates that it needed](QF1-rewind-deletes-the-kept-updates-that-it-needs.md)
- [QF2. Kept updates left no room to copy a shard](QF2-kept-updates-leave-no-room-to-copy-a-shard.md)
- [QF3. Small updates filled the heap with the log's index](QF3-small-updates-fill-the-heap.md)
- [QF4. Idle connections made all nodes take their disks for failed](QF4-idle-connections-use-up-the-files.md)
- [QF5. The buffers of kept updates exhausted the heap](QF5-buffers-of-kept-updates-exhaust-the-heap.md)
- [QG1. A guard against wraparound parked valid updates](QG1-wraparound-guard-parks-valid-updates.md)
- [QG3. A reworded deadlock parked a valid charge](QG3-reworded-deadlock-parks-a-valid-charge.md)
- [QG4. A later part hid a swallowed deadlock](QG4-later-part-hides-a-swallowed-deadlock.md)
- [QG5. A deadlock that took no time stayed hidden](QG5-immediate-deadlock-stays-hidden.md)
- [QG6. A conflict of snapshots showed a sound database as down](QG6-snapshot-conflict-shows-a-sound-database-as-down.md)
- [QG7. A move between partitions passed for untied](QG7-move-between-partitions-passes-for-untied.md)
- [QK1. A resync lost charges that were still kept](QK1-resync-loses-charges-that-are-still-kept.md)
- [QK10. A restored cluster could not heal a fail-over](QK10-restored-cluster-cannot-heal-a-fail-over.md)
- [QK11. A queued deletion's event ran on a stale row](QK11-queued-deletions-event-runs-on-a-stale-row.md)
- [QK12. A batch applied a value that a trigger had changed](QK12-batch-applies-a-value-that-a-trigger-changed.md)
- [QK13. A statement that met no row counted as applied](QK13-statement-that-meets-no-row-counts-as-applied.md)
- [QK14. A replaced cluster acknowledged what nobody got](QK14-replaced-cluster-acknowledges-what-nobody-gets.md)
- [QK17. A retry can put an older value over a newer one](QK17-retry-of-a-rejected-update-leaves-an-older-value.md)
- [QK18. A new procedure got its updates out of order](QK18-new-procedure-gets-its-updates-out-of-order.md)
- [QK19. A batch merges the notifications of its updates](QK19-batch-merges-the-notifications-of-its-updates.md)
- [QK2. A database that did not sync lost confirmed charges](QK2-database-that-does-not-sync-loses-charges.md)
- [QK20. A resync listed charges that had arrived as lost](QK20-resync-lists-charges-that-arrived-as-lost.md)
- [QK21. A wait said applied over a restored table](QK21-wait-says-applied-over-a-restored-table.md)
- [QK29. With `rewind_only_on_command`, tied updates passed the lost ones](QK29-rewind-only-on-command-lets-tied-updates-pass.md)
- [QK3. An own statement overwrote a change from outside](QK3-own-statement-overwrites-an-outside-change.md)
- [QK30. The reader of an update committed ahead of it](QK30-reader-of-an-update-commits-ahead-of-it.md)
- [QK5. A fail-over of MariaDB left an older value in a shared row](QK5-mariadb-fail-over-leaves-an-older-value.md)
- [QK6. After a pause, a tied update passed the rewind](QK6-resume-lets-a-tied-update-pass-the-rewind.md)
- [QK7. A fence that was put back booked a charge twice](QK7-fence-that-is-put-back-books-a-charge-twice.md)
- [QK8. An old copy of a database vouched for old disks](QK8-old-copy-of-a-database-vouches-for-old-disks.md)
- [QK9. A fail-over beside a tight disk lost charges](QK9-fail-over-beside-a-tight-disk-loses-charges.md)
- [QL1. A slow database moved the leaders](QL1-slow-database-moves-the-leaders.md)
- [QU1. Correcting a typing mistake raised a false alarm](QU1-corrected-typing-mistake-raises-a-false-alarm.md)
- [SA1. The repeat of an HTTP DELETE ran again, or was settled as refused](SA1-repeated-delete-runs-again.md)
- [SA2. Slow reads made kept updates pass for gone](SA2-slow-reads-make-kept-updates-pass-for-gone.md)
- [SB1. A patch's result showed an unknown part as absent](SB1-patch-shows-an-unknown-part-as-absent.md)
- [SB2. The repeat of a saved patch was called refused after a change of rights](SB2-saved-patch-is-refused-after-a-change-of-rights.md)
- [SB3. Adopting a column skips children whose key is spelled otherwise](SB3-adoption-skips-children-whose-key-is-a-time.md)
- [SB4. A restore drops fields of children whose key is spelled otherwise](SB4-restore-drops-fields-of-children-whose-key-is-a-time.md)
- [SB5. An import misses children if one table pads the patient's number](SB5-import-misses-children-under-a-padded-number.md)
- [SB6. A rule missed a certificate whose name is not ASCII](SB6-rule-misses-a-name-that-is-not-ascii.md)
- [SB7. A history database that is down stops a restored cluster](SB7-down-history-stops-a-restored-cluster.md)
- [SB8. A history database in LATIN1 parks a patient's trail for good](SB8-history-in-latin1-loses-a-patients-trail.md)
- [SB9. A test of over 1 KiB counts as a write](SB9-long-test-counts-as-a-write.md)
- [SC1. After a restore, a history database that is down refuses every update](SC1-down-history-refuses-all-after-a-restore.md)
- [SC2. The upgrade from format 9 dropped all kept updates](SC2-upgrade-drops-the-kept-updates.md)
- [Status overstated a backlog](overstated-backlog.md)
- [Five tests failed now and then, and nothing was broken](unsteady-tests.md)
- [Tests of real processes that a starved machine could fail](unsteady-tests-of-real-processes.md)
- [Tests of the engine proposed a word to a leader that was passing the lead on](unsteady-engine-tests.md)
- [SD2. An update that its statement passes over can still count as applied](SD2-passed-over-allergy-leaves-the-queue.md)
- [SE1. An incomplete rewind lets a tied update pass](SE1-incomplete-rewind-lets-a-tied-update-pass.md)
- [SE2. After a resync in a pause, tied updates stay held](SE2-resync-in-a-pause-frees-no-tied-update.md)
- [SE3. A resync answers an alarm that arose behind its sweep](SE3-resync-answers-an-alarm-that-came-after-it.md)
- [QC5. A fail-over to a second standby was not seen](QC5-fail-over-to-a-second-standby-is-not-seen.md)
- [QK4. After a fail-over, MariaDB lacked charges until a command](QK4-mariadb-fail-over-loses-charges-until-a-command.md)
- [QK16. An unasked rewind undid a deliberate recovery](QK16-unasked-rewind-undoes-a-deliberate-recovery.md)
- [QG8. A lingering primary cost the unasked rewind](QG8-lingering-primary-costs-the-unasked-rewind.md)
- [QG2. The check missed a standby that was only potentially synchronous](QG2-check-misses-a-potential-standby.md)
- [FO1. A lingering primary cost the unasked rewind of untied updates](FO1-lingering-primary-beside-untied-updates.md)
- [A closed history was called whole](closed-history-was-called-whole.md)
- [A commit's receipt skipped the wait for the clocks](receipt-skipped-the-wait-for-the-clocks.md)
- [QK15. A restored cluster shows half an update](QK15-restored-cluster-shows-half-an-update.md)
- [SD1. A word in a handler hid a swallowed error](SD1-word-in-a-handler.md)
- [SD3. A stale second copy of a token parked a valid event](SD3-stale-copy-parks-a-valid-event.md)
- [Two keys in one slot left a stale copy of a token](two-keys-in-one-slot.md)
- [SD4. Handlers that followed the manual stopped their database](SD4-named-handler-stopped-its-database.md)
- [SD5. An unguarded UPDATE whose row is right already is rejected](SD5-update-that-changes-nothing-is-rejected.md)
- [SD6. A wait never ended behind a `read` that spelled the part anew](SD6-wait-never-ends-behind-a-read-that-respells.md)
- [SD7. A part whose row a deferred trigger made was rejected](SD7-deferred-triggers-row.md)
- [TF1. A passed-over time and a passed-over deletion count as applied](TF1-passed-over-time-and-deletion-leave-the-queue.md)
- [TF2. A valid update that rightly left its row as it was got rejected](TF2-valid-update-that-leaves-no-trace-is-rejected.md)
- [TF3. A row that came just after its UPDATE got the update called applied](TF3-row-that-comes-meanwhile-excuses-a-missed-update.md)
- [A standby that was restarted after its promotion was not rewound](restarted-standby-was-not-rewound.md)
- [TF4. After a further loss, a rewind sends what a resync has left](TF4-second-rewind-sends-what-a-resync-left.md)
- [QE1. A frozen application cost a lease for each of its waiters](QE1-a-lease-for-each-waiter.md)
- [QE2. A frozen follower stopped a busy entity](QE2-frozen-follower-keeps-its-waiters.md)
- [QE3. A long line served only callers that were about to time out](QE3-turns-for-callers-without-time.md)
- [TS1. A dead holder starved other clients' reruns](TS1-dead-holder-starves-reruns.md)
- [TS2. A call that locked first was passed as a rerun](TS2-lock-first-call-is-passed.md)
- [TS3. A client's older calls were saved after its newer ones](TS3-older-calls-saved-last.md)
- [TS4. A steady line lost calls that fitted their timeout](TS4-steady-line-loses-calls.md)
- [TS5. A late Python function cost its process's other calls their places](TS5-late-function-costs-siblings-their-places.md)
