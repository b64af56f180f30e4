# Where the documents contradicted each other

An independent reader found 31 places where two documents, or a document and a help text, disagreed. The rule for settling them is that the system keeps the stronger sentence.
A text is corrected only where it is a plain slip. Each was settled by reading the code and the documents. Only V22, V24, V28, V35 and V40 got a test or a case of their own.

| | the two sentences | how it was settled |
| --- | --- | --- |
| V19 | A restore applies nothing twice, or may | System. Such an update is parked as undecided, and the caveat is gone |
| V20 | No promise rests on a clock, but tokens may be taken from it | System, as far as it can. A guess that proves too low leaps again when its database answers. Until then [no node can know](what-old-disks-can-hide.md) that database's tokens, with a clock or without, and the guarantees now say so |
| V21 | A valid history needs no operator, but a clock or a lock can park it | System. Commits are ordered by a shared monotonic clock, and nothing overtakes a locked update |
| V22 | No promise depends on a setting, but `idempotency_key_millis` must be long | System. A node [raises a shorter time](bugs/V22-short-key-time-lets-a-retry-run-again.md) to two hours |
| V23 | Exactly-once has one exception, or several | Slip. The README names both kinds: an operator's decision, and a database's own loss. The guarantees now name `token_taken` too. Its fence has the token already, so delivering it would break promise 2 |
| V24 | No statement runs twice, but may after a lost fence | System. An update that may have arrived waits for a decision. The case V24 shows that for a `delete` after `resync --only-fence-lost`, whose help still warned of a repeat |
| V25 | Tokens never go back, but may with `--without-database` | System. They leap by a guess, which covers eight missed overrides, as in V20 |
| V26 | Fresh updates overtake a backlog, or wait | System. Only those that may be tied to it wait, and both pages say so |
| V27 | Exit 0 of `pause` is safe, but not if the database hangs | System. It then exits with 3 |
| V28 | `check` changes nothing, but makes a table | System. It makes no table, as the case V28 shows |
| V29 | What can be given up | Slip. The help and the guarantees name all four reasons |
| V30 | `check` sees into a procedure, or not | Slip. It follows names, and does not look for all that a procedure must avoid |
| V31 | A resync delivers all that is queued, but `--deletions skip` does not | Slip. That option is the operator's order not to, and both texts name it |
| V32 | Which losses change the exit code | Text, although it is no plain slip. Only the losses that the database caused do, and the guarantees now say so. Exiting with 5 after a decision too was written, and left out: every script that follows the earlier manual and runs `verify` after `reconcile` would fail, as the cases L2 and N961 do |
| V33 | `verify` passes no unchecked row, but skips a lagging one | System. Such a row is judged by its digest, where it has one |
| V34 | A resync erases an overwritten column, or leaves it | Slip. It takes `--replace-changed` |
| V35 | One command settles all conflicts, but not those with events | System. The part is passed over, and its events run, as the case V35 shows. Only an event that itself conflicts must still be given up |
| V36 | `--force` adds a silent spare, or not | System. No silent store passes for empty now, so the guide's command has `--empty` |
| V37 | Never decide from a table, or do so under `wait_for` | Slip. The advice names that lock |
| V38 | The advice after an unknown outcome doubles an event | The advice was mended for all three clients |
| V39 | An accepted loss is called `applied` | System. It never is |
| V40 | Any node answers, but not across a cut link | System. Such a node [goes through a third](bugs/JO19-cut-link-leaves-its-ends-without-answers.md), and the caveat is gone |
| V41 | What a 403 means | Slip. Both texts name the certificate's role |
| V42 | A slow request's status is not listed | Slip. It is 408 with `INVALID`, going by the code |
| V43 | The standing `unchecked` is missing | Slip. The API's description, the console and its page have it |
| V44 | `pending` is a count, but not during a split | Slip. It may then be too high, and leaves nothing out |
| V45 | All promises hold in an upgrade, but an old node keeps its faults | Text. An old leader writes to the databases by itself, so no new node can stop its faults, short of stopping the cluster for the upgrade. The guarantees now say that a fix holds once every node has it |
| V46 | What an upgrade needs | Slip. The steps name `tls`, `insecure` and `host_names`, the changelog points to them, and the table has format 6 |
| V47 | The TypeScript client has no dependencies | Slip. It needs `undici` for TLS |
| V48 | No open bug loses data | Slip. The README's list was rewritten |
| V49 | MySQL works, or is not promised | Slip. It is not tested |
