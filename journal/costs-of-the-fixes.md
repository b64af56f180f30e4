# What the fixes cost

These are the costs of the bugs that were fixed since commit cffc0f2, as far as a user can notice them.
[The journal](../journal/bugs/README.md) has each bug, with the small costs that are left out here.
A cost in speed was measured only where a figure is given.

| kind | cost | bugs |
| --- | --- | --- |
| speed | Updates with events, own statements, ordered databases, and PostgreSQL tables with a trigger after each row get [about a third to two thirds](../journal/batches-in-succession.md#what-it-costs) of their earlier rows a second. | DB5, DB6, DR11, DR12, UP5 |
| speed | On PostgreSQL, updates get a transaction each under deferrable triggers, temporary tables or computed settings. One connection went from 3,100 to 57 rows a second on a busy machine. A temporal table takes one update of an entity for each commit. | TB9, UA1, UA2 |
| format | A digest has a second hash for a `json` value, a decimal that ends in 0, and a text that holds JSON or a number. Earlier versions pass over it. | UA5 |
| refusal | A trigger may not alter the ready-made table's `value`. A statement that meets no row is parked if a policy may hide rows from it. | JB4, TB22 |
| refusal | A listed database whose URL has an ignored demand for TLS, or an ignored schema, is down until the URL is changed. | HU6, HU7 |
| speed | An ordered database with a temporal table takes one update for each commit. A trigger that compares a time of the old row makes its table count as temporal. | AB7, AB8 |
| speed | Deliveries under `SERIALIZABLE` conflict and are run again. [That includes MariaDB's default level](../targets/README.md#your-settings) where your SQL searches a table. In one short run of six writers, they made 38% to 65% of the rows a second of `READ COMMITTED`. | FD12 |
| speed | A MariaDB transaction also reads the server's counts of schema changes, and switches `sql_mode` around your statements. Behind a pooler, a PostgreSQL transaction reads `pg_settings`. None takes a round trip. | DC15, FD13, FD12 |
| availability | A disk that is lost while another node restarts, as in a power cut that destroys one disk, stops its shards until an operator overrides. | R1 |
| availability | After most of a shard's machines have rebooted, it waits until one database answers. | N441, N220 |
| speed | A batch of fresh updates waits for one small transaction of its database, which writes the shard's mark. | N441, N442 |
| availability | A database whose fence is missing or is another's is down, with an alarm, until an operator acts. | D5, D18 |
| availability | A node that is short of room, or that the others cannot reach, stands aside. Its shards then run on two copies. | S2, R12, PR1 |
| availability | After an override, a replica whose leader died while it copied a snapshot may wait until 30 s after that death before it stands for election. | N391 |
| availability | A peer that answers other calls, but not the question of which shards it leads, counts as unreachable after 5 s and not 1.5 s. | N480 |
| availability | A backlog's budget no longer counts the room of records and log, so `BACKLOG_FULL` comes sooner on a disk that they mostly fill. | CO8 |
| availability | A status is incomplete unless most of each shard's voters answer it. | CO5 |
| speed | While a large backlog drains, the nodes rewrite what is left of it each time that it has halved. | CO9 |
| availability | A cluster of one node that lists peers waits for them at each start. | R5 |
| availability | A node that returns from before an override may stop once for each such shard, and is rebuilt. | R2 |
| availability | An override is refused while a database is down, unless `--without-database` names it. | N141 |
| availability | An override ends every shard's grants. Its silent nodes are kept out until every shard has served, so it may have to be run again. | N142 |
| availability | A node from an override that the others missed is rebuilt. If they restart first, they wait for an operator. | N140 |
| availability | An override in the middle of an upgrade is refused until the nodes that answer are upgraded, and ends the way back. A silent node is kept out until it is upgraded too. | N360 |
| availability | A node that is down holds up an upgrade until it returns or is declared gone. | S9 |
| availability | Once the receipts have filled their budget, patches with new keys get `BUSY`, for up to two days. | S10 |
| availability | The waits for the same databases get a quarter of a node's memory for requests, which is some 7,000 HTTP waits for each GiB of heap. A Java wait that was refused may end a few seconds late. | ST2, ST5 |
| availability | A default patch of Python or TypeScript that stays in doubt for ten minutes is *unknown* for good. | DC17 |
| availability | Receipts of keys are kept for two hours at least, so a cluster with a shorter `idempotency_key_millis` fills their budget sooner. | V22 |
| availability | The service unit starts a stopped node again after 5 s, and no longer after 1 s. | HU9 |
| availability | While parked entities have filled a backlog's budget, a very busy entity gets `BACKLOG_FULL` too. | N691 |
| availability | After elections have failed in a row, a candidate waits up to 5.6 s for its votes. | RC4 |
| availability | While a database is down, every node asks it, and so opens a connection when it returns. A node whose password was refused waits four times as long for its next try while another node tries first. | RC5, N963 |
| availability | A parked entity gets `BACKLOG_FULL` from half or three quarters of its database's budget on, where P41 promised the whole budget. | C6 |
| availability | A node runs two costly patches at a time, and one that has waited for 5 s gets `BUSY`. A burst of large patches gets `BUSY` sooner. | C3, C8 |
| availability | While abandoned requests fill a quarter of a node's heap, others get `BUSY`. A node has 1,024 operators' calls of one kind under way at most. | N500, N502 |
| availability | A backlog of parked entities may stay above a budget that has shrunk, and takes up to a quarter of that budget more. | N504 |
| availability | While several databases have large backlogs, each may get as little as 1 MiB of its backlog at a time, so it catches up more slowly, and updates that hang hold up others sooner. | N600 |
| speed | While several databases have large backlogs, one that goes down or is paused reads up to 20 MiB of its backlog a second time. | N690 |
| availability | After a patch has waited long for its lock, its shard keeps all receipts longer, by that wait and the age that its write id had on arrival (21 minutes at most, by default), and so their budget fills sooner. | N601, N590 |
| availability | A drain waits until its destination has room. | G8 |
| availability | A repeated `nodes replace` declares the old node gone if it does not answer just then, as the first would, even if it is only restarting. | N860 |
| availability | A commit that a frozen leader takes up more than `max_hold_millis` after its grant is always `FENCED`, where it was sometimes saved. | N861 |
| availability | `database remove` takes as long as a comparison of all records. A database that cannot be read, whose values differ (also after giving up), or that is ahead, is removed only with `--discard-backlog`. | N642, N825, N882 |
| availability | `database pause` waits for the batches that are out. | D11 |
| availability | A compressed gRPC call needs room for the largest message until it is inflated, so a burst of them gets `RESOURCE_EXHAUSTED`. | N320 |
| availability | Reads and locks of large records get `BUSY` sooner, and a connection that floods or reads nothing is closed. A heap below 2 GiB takes fewer connections. | J1, J2, X5, X14 |
| availability | A Java client does not go over to a cluster that was founded anew under the same id. Its application must connect anew. | N541 |
| availability | Moving a cluster to TLS takes a stop of all nodes. | X7 |
| availability | MariaDB's driver no longer balances or fails over by itself. A new connection tries the hosts in order. About once a minute it waits 2 s for each that is silent, so a call that meets five of them fails. | N771, N773, N890 |
| speed | With several MariaDB hosts, each new connection makes one more query, and first connects to any read-only host that is listed earlier. That was not measured. | N892 |
| availability | While a listed MariaDB host answers but is read-only, later ones are used only under `loadbalance`. Under `failover` and the other modes, a planned switch-over needs `database set`. | N897 |
| speed | Each transaction on MariaDB makes one more query, for `read_only`. That was not measured. | N898 |
| availability | `database add` and `check` refuse an account that may not use a sequence which inserts need, and a table whose writes `binlog_format = STATEMENT` prevents. Under that format, an account needs `CREATE TEMPORARY TABLES` until its fence is made. | N772, N777, N900 |
| availability | A MariaDB statement with `/*!`, or with `--` and no space after it, is refused. Its updates wait until it is rewritten. | N778 |
| speed | A batch that writes a mapped `TIMESTAMP` in MariaDB makes one more query, or a few. That was not measured. | N774 |
| format | A MariaDB text column gets `1` or `0` for a new truth value, as in cffc0f2. Versions in between wrote the word, so a constraint that wants the word needs a string. | N884 |
| speed | An update that gives a MariaDB text column `true` or `false`, or a binary one plain text, reads its row once more. That was not measured. | N884 |
| speed | Each import lists all the keys a second time before it ends, and `--rate` does not slow that listing. | N885, N912 |
| availability | While an importing database is paused, none of its rows is adopted, and `import` fails. | N641 |
| availability | `verify` fails while a paused database lacks one of Fencepost's tables that it must read, until `create-tables`, `resync` or `resume`. | N824 |
| protocol | The requests of `verify` have a new field. A node of an earlier version ignores it, and may still make tables in a paused database. | N824 |
| speed | Each transaction on a mapped table makes one more query for each `money` column. That was not measured. | N788 |
| speed | After a pause, an import goes through all the keys again. A run that slept through the pause fails. | N781 |
| availability | An import does not end while a ready-made table has a row whose key is empty. | N830 |
| availability | `database reconcile` refuses `--keep` and `--value` until the entity's leader is upgraded. Its request and the answer each have a new field. | N910, N911 |
| availability | `database pause` can fail, and a slow batch of a leader that is out of touch is offered again. | N182, N310 |
| protocol | While a node is silent or runs an older version, `database pause` pauses but exits with 3, unless `--stopped` names that node and it is silent. | N420 |
| speed | On MariaDB, import, verify and resync read all keys for each page if the key has a `nopad` collation and is not a `varchar` in UTF-8. | N551 |
| protocol | A command that cannot write its output, as into a pipe that was closed early, exits with 74, or with 3 if it is `patch` or `edit`. | N552 |
| protocol | A request with `Expect` is not upgraded to HTTP/2. | N553 |
| speed | Import and verify fetch eight rows at a time. So does a delivery to a mapped table with a column that it must compare first, such as one of `json`. | D8, N341 |
| speed | Every replica syncs twice for each batch of its log, one after the other, and each update waits for both. At the peak the median wait went from 3.1 to 4.6 ms ([below](#measured)). | R6, N350 |
| speed | A transaction in a real database makes a few more queries: for the fence's owner, to read written rows back, and to see deletions. | D5, W2, W5, D14 |
| speed | A transaction that repeats an update, as after a failover, reads that row to compare it. | N440 |
| speed | A department's `SELECT` statement takes one round trip for each update. | D3 |
| speed | On PostgreSQL, a department's statement is parsed and planned anew in each transaction. | N770 |
| speed | On MariaDB, a transaction with a department's statement makes a few more queries of the catalogue, of some milliseconds in all. | N823 |
| speed | A batch that meets a locked row waits for up to 1.5 s. | S5 |
| speed | A convoy of calls that mostly write nothing seems to be about a sixth slower. A late caller that writes nothing makes one more read. | W1, J7, J8 |
| speed | A stand-in store syncs twice for each group of writes. No commit waits for that. | R13 |
| speed | A node makes one more pass over each patch, and over each large message. | X1, J9, J17 |
| speed | A transaction in a real database holds a shared lock on its fence's stamp, and on PostgreSQL asks what it wrote. That is up to four more statements. | N183, N121 |
| speed | TLS takes about a tenth more processor time, and adds about 1 ms to an update. | X7 |
| speed | A transaction on the ready-made table reads its tokens back. One that deletes from a mapped table makes up to four more short queries. | N626, N627 |
| protocol | For a database with its own `delete` statement, `resync` exits 3 until `--deletions` decides for the deleted entities that have no token there. | N640 |
| refusal | When a fence has lost tokens, also in a fail-over, the events and own statements that may have arrived are [parked as undecided](../docs/recovery.md#an-update-is-undecided). After a change of leader, that is all that were queued before. After a restore or a fail-over, the resync frees them. It needs format 8. | DC14, TC9, JB2 |
| speed | After a change of leader, deliveries first ask every node for its witnesses, which waits a second for a silent one. Each transaction with such updates reads up to 256 more tokens. | TC9 |
| speed | An import or a comparison of a mapped table makes one more pass, over its fence. | DR24, OP12, BK6 |
| protocol | After the loss of a fence alone, `resync` needs `--only-fence-lost` to mend the entities that have a queued update. A leader of an earlier version ignores that option. | N712 |
| format | A real database has one more table, for its fence's owner. A new account needs rights to it. | D5 |
| format | The charter lists every override, and which shards were split by hand. To halve one of those again, `shards split` needs `--until`. | N140, G10 |
| format | An override makes tokens leap by 2^40 to 2^41, so some 5,000 overrides fit. | R4 |
| protocol | A repeated patch's answer lacks the parts that were deleted since, where P18 promised the first answer whole. A repeat that shows parts needs a majority. | X13 |
| protocol | A grant can list unknown parts, and there is the code `UNKNOWN_PART`. | S7 |
| protocol | Calls between nodes have a few more fields and headers. Their rules hold once both ends are upgraded. | G2, G5, G9, PR1 |
| availability | A node that is short of room may spend half of its reserve to learn that its backlog was delivered. | CO11 |
| protocol | `Request` has the field `pass_on_to`. An older node ignores it, and so is no way around a cut link. | JO19 |
| protocol | A node sends a `Cancel` after each copy of a lock that it passed on and lost. An older node refuses it, and the copy then keeps its place as before. | ZC3 |
| speed | A Python or TypeScript client that has twice had to correct its time sends each later patch twice, unless the patch has a key of the caller's. | YA1 |
| availability | After a leader's death, a read that had waited there may give an importing database only 250 ms. | JO18 |
| availability | While several addresses contend for a node's memory for requests, the room that is kept for commits may fall from 4/16 of it to 3/16. | JS4 |
| protocol | `Request` and `Failure` have the field `row_waits`. An older node or Java client drops it, and then waits as long as before. | N740 |
| speed | A slow database's backlog yields to more fresh updates than before. A courier may note 2,000 more keys, and hold up to 5,000 entities while its database hangs. | N761 |
| speed | Fresh updates that were shelved, or that a slow batch did not reach, go before the backlog. If they alone are more than the database can take, the backlog waits. A courier may hold 5,000 more entities. | N920, N932 |
| speed | While a batch of backlog takes over a second, the backlog leaves two of a node's connections free, and shares no batch with live updates. | N920, N934 |
| speed | A new leader reads its backlog through once, to find the live updates in it. | JB3 |
| availability | In an ordered database, a locked row holds back every later update that may be tied to it, for as long as the lock lasts. An update that keeps failing does so for ten seconds, or for about a minute if each try runs out of time. For those updates the promises P46, P73 and Q116 give way to P2 and P92. | DC3, DB2, DB8, DR18, DB3 |
| speed | While an ordered database is over a second behind, the rows of live updates are read once more, to find those that may go out of turn. | DC20 |
| speed | An update for an ordered database is acknowledged no sooner than about one call between two nodes after it was proposed. Each node calls every other twice a second. If a node starts with a wall clock that is ahead while another is silent, those acknowledgements can wait for 3 s, once. | DC4 |
| availability | After a split, the other half's receipts take room outside any budget until they expire, and status shows an estimate. | N760 |
| protocol | The command exits with 3 if an outcome is unknown. | N70 |
| protocol | `Import/Adopt` has two more fields, so that a slow page can be answered in part. An import may outlast `--wait` while its rows still come. | N263 |
| refusal | Column types, mappings and statements that cannot be kept exact are refused, and a trigger may not alter a mapped column. | W2, D1, D2, D10, D17 |
| refusal | Password files must lie in `password_folder`, and a URL takes only listed parameters. | H1, X8 |
| refusal | A password goes only to loopback until its hosts are listed beside it. Certificates must lie in `password_folder` too. | N242, X9 |
| refusal | A database is down while a procedure, trigger or view writes an unlogged table, or might write one without transactions. | N120, N121 |
| refusal | On MariaDB, a statement that names a table with an `ENUM` of numbers needs a `CAST` for each number. | N122 |
| refusal | On MariaDB, a database is down while it uses a routine or view with another account's rights, unless its own account sees all tables to be sound. | N240 |
| refusal | On MariaDB, small numbers and digits are rejected if a statement names a table with an `ENUM` or `SET`, and does not show that they go elsewhere. | N301 |
| refusal | On PostgreSQL, a database is down while its deferred triggers defer one another more than eight deep. | N300 |
| refusal | `database set` needs `--separate-table` while another database with a mapped table of the same name is silent. | N461 |
| refusal | On PostgreSQL, a database is down while a policy may hide rows of its mapped table from the account. | N621 |
| refusal | The same holds behind a mapped view, and the ready-made table is not read while a policy may hide its rows. Each look takes a round trip. | N572 |
| refusal | On MariaDB, a statement's fractions need a `CAST` where its whole numbers do. A number that no type can hold may be rejected. | N622 |
| refusal | `check` refuses a PostgreSQL database in one of the `EUC` encodings, `MULE_INTERNAL`, `LATIN6` or `LATIN8`. | N625 |
| speed | A transaction on a mapped PostgreSQL table takes two to five more round trips. | N621, N623, N671 |
| refusal | `import`, `verify` and `resync` fail while the table of deleted keys sorts otherwise than the key column, and cannot be altered. Each page makes a few more queries. | N822 |
| speed | A part that is queued behind an update with only events keeps the part that it replaces. That takes a read of the record on each replica, and room in the backlog. | DC8, OP4 |
| availability | In a pause, a repaired row with queued updates changes only once the database is resumed. | OP4, DR7 |
| speed | A batch with events reads the mapped rows of their entities once. | WB1 |
| availability | An event is parked while its row is missing or unfilled. So is the first update of an imported row of your own statements that is missing. | WB1, WB4, WB5 |
| speed | Your own statements, if they have a `read` or a `delete`, hash each part, and read and write the fence once more for each batch. | OP14, N886 |
| format | Their fence gets the column `applied`. A row of theirs that is behind, and that this version has not written, needs `--replace-changed`. | OP14, N886 |
| speed | Each page of a comparison waits until the confirmations before it are in the log. | TC14 |
| availability | A wait for an imported part, or one from before a change of mapping, reads the row, and times out while that differs. | UC2, VB1 |
| refusal | With your own statements, `reconcile --all --keep row` leaves an entity if it would erase a saved value. | VB2, VB3 |
| refusal | `pause` exits 3 for a database that cannot be reached and has updates queued. | TA7 |
| format | The charter keeps the place of each removed database's fence. | N784 |
| refusal | A resync needs `--replace-changed` for a row that is behind and has no digest, and for a `different` row of your own statements or of a stand-in store. | OP5, TB3 |
| refusal | With your own statements, `verify` exits 3 while an entity's latest part is given up and its row differs. `remove` needs every listed loss to be accepted. | TC3, TC5 |
| speed | A repair through your own statements with a `read` runs as `REPEATABLE READ` on PostgreSQL. On MariaDB it runs as `SERIALIZABLE`, and so locks what `read` reads until it commits. | DR9, DR10 |
| refusal | `init` takes only one of two mapped tables of one name. `add` takes the other if both servers answer. | N244 |
| refusal | HTTP and gRPC callers must use a name that the node knows, such as one in `host_names`. | X3 |
| refusal | HTTP refuses unknown parameters, conditions that it would not check, and keys that are not encoded. | J10, J12 |
| refusal | A node or store beyond loopback needs `tls` or `insecure`. | X7 |
| refusal | A PostgreSQL account that cannot create tables gets no updates until its fence has a stamp. They are kept. | N181 |
| availability | After a change of type that [cannot be undone](../targets/README.md#new-names-and-types), an update of that column is parked. | FD2, DC11 |
| availability | In a row without a digest, a column that is `NULL` although the part has its field parks the next update. | DC11 |
| availability | `--adopt-columns` lists an entity whose field is a saved `null`, unless the digest shows that its column was changed. | TC18 |
| speed | A database is [ordered](../docs/databases.md#keys-between-entities) while Fencepost cannot follow its SQL, or its entities may share rows. A batch of several updates after a quiet second first searches the catalogue. | DB1, DC12 |
| speed | Each read of a real database takes one more round trip, and a department's own on PostgreSQL up to three. Each page of a mapped table reads its keys twice. | FD10, FD8, TB4 |
| format | The list of databases notes renamed columns. | OP2, DC12 |
| refusal | On PostgreSQL, a row that a policy keeps the account from updating cannot be deleted either. `read` and `keys` fail while a policy may hide rows. | FD1, TB4 |
| refusal | A data folder is closed to other users, and so to a backup that runs as one. | X10 |
| speed | Each wait, and each lock with `wait_for`, reads a token from its database. Each batch logs up to three witnesses, which are read back once. | DC5, DC6, CO3 |
| availability | While a database is down, waits for it say `timed_out` and its `wait_for` locks time out, even for updates that it confirmed long ago. | DC5, DR3 |
| availability | If a restore takes several updates of one entity, the waits for all but the last say `timed_out`, and no longer `lost`. | CO1 |
| availability | After an override, a take-over, or the adding of an importing database that holds tokens or does not answer, waits for earlier updates may get `TOO_OLD`. | TC1 |
| availability | After most machines have rebooted, a database that hangs holds their shards up for 15 s. They wait for one that is not paused, even if none has ever had a mark. | DC2, UP2 |
| availability | A database that hangs delays the first vote of a node that was away by 2 s, the end of a leader's process by 2 s, and its own pause by 1 s. | TA3, DC2 |
| availability | From an override until the end of its imports, requests ask the databases, and a database's earlier parts are unknown while it is down or paused. | DC1 |
| availability | A stand-in store that was down during `init` must be imported. | DC16 |
| format | An override with `--without-database` takes its tokens from the clock, and skips 2^44 more. Some 200 of those fit. | TA5 |
| format | A mark says whether its shard has saved anything since an upgrade, and the list of databases notes an override. | UP1, DC1 |
| format | A keyed update has a hash of its key in the log, the queues and the stamp's table, from format 8. A give-up leaves a row there too, and the note of a deletion names its table. | TC6, RS2, RS3 |
| speed | A batch with a keyed update runs at least two more statements. One with repeats takes another round trip. Neither was measured. | TC6, RS2 |
| availability | For one to two days after an entity has [lost receipts](../docs/guarantees.md#lost-receipts), its keyed patches need their database, and are unknown if that has kept keys for less than a day. | TC6, TC11 |
| format | Format 8 notes whether a database was taken back after its removal, and how far the tokens of a lost past reached. | ZA1, YC1 |
| format | From format 8, the log's time leaps when another cluster's fence is listed. Each client's next patch then takes one more round trip. | ZA6 |
| format | Format 8 can adopt the token of a row without its value. Own statements and stand-in stores note how old a row is after a give-up, which costs a store one more look-up for events and reads. | AC5 |
| format | A repair that goes past updates leaves a row for its entity in the stamp's table, and some for each run of queued updates that it passes over. | ZA3, KY2 |
| availability | If such an entity also loses receipts, its callers' own keys are unknown until two days after the repair. | ZA3 |
| format | Accepted losses stay on disk until their database is removed. | DC7 |
| speed | From an import until its next delivery to that database, a shard writes its mark there every 2 s. | DC32 |
| availability | An override needs most of the placement group, if only on empty disks. | TC16 |
| speed | On MariaDB, each of your statements is followed by a look at its warnings. A table that is versioned by transaction takes one update of an entity for each commit. | WA9, WA5 |
| speed | An update that takes about as long as a wait for a lock [is run again](../journal/hidden-time-outs.md#what-it-costs), and so is each batch while rows stay locked behind a department's SQL. MariaDB runs one more statement for every eight. | YB6, YB12, AB9 |
| speed | A delivery to a PostgreSQL view takes up to three more round trips. | UP4 |
| speed | Each delivery to PostgreSQL lists its locks once more, in a round trip that it makes anyway. A batch with a refused update searches the catalogue once. Among many rejected updates, the valid ones are run twice and rolled back once. | DB1, ST6 |
| speed | A database whose SQL does more than add rows is ordered, unless its entities are declared independent. A trigger that uses the transaction's id makes its table take one update of an entity for each commit. | YB1, YB2, YB9 |
| speed | A database is ordered if a cascade may reach another entity's rows, or if a trigger gives the key's column a value. The search also reads the catalogue for the tables that foreign keys refer to. | AB1, AB2, AB3, AB5 |
| availability | After an upgrade from format 4 or 5, each rejected update is offered once more, and cannot be given up until its database has answered. | DOC22 |
| availability | A deferrable key is not deferred if code with an `EXCEPTION` handler writes its table. In an ordered database, a deletion that awaits a wider table of deleted keys holds back what may be tied to it. | DOC22, and [the handler](../journal/bugs/deferred-key-passes-its-handler.md) |

## Measured

`./fencepost bench workloads/peak-short.json` ran three times for each row, in turn, on one machine with 32 cores.
It makes 40,000 updates a second, for stand-in stores. Every verdict was clean, and no operation failed.

| commit | the nodes' processor time for an operation | an update's wait, p50 | p99 |
| --- | --- | --- | --- |
| `40ab193`, before the memory account, the new restart guard and TLS | 287 to 288 µs | 2.9 ms | 7.4 to 8.2 ms |
| `b357160`, with them | 291 to 295 µs | 3.1 ms | 8.0 to 9.3 ms |
| `b357160`, with `--secure` | 321 to 323 µs | 4.2 ms | 11.9 to 18.4 ms |

The first row leaves out one run from which the host took more than a core (316 µs, 6.6 ms and 1,935 ms). The cost for real databases was not measured.

The same command then ran three times each on `782fd4d` and on `a4403a8`, which has the second sync of N350 and the fixes that came with it. All six verdicts were clean, and no operation failed.
The host took 0.6 to 2.1 cores from three of the runs, which are left out.

| commit | runs | the nodes' processor time for an operation | an update's wait, p50 | p99 |
| --- | --- | --- | --- | --- |
| `782fd4d` | 1 | 297 µs | 3.1 ms | 8.1 ms |
| `a4403a8` | 2 | 293 and 294 µs | 4.6 ms | 11.0 and 14.0 ms |

Last, it ran three times each on `4063861` and on `36f3f9d`. All six verdicts were clean, and no operation failed. An operation took 305 to 323 µs of the nodes' processor time before, and 308 to 310 µs after.
The host took 0.4 to 2 cores from each run, so their waits cannot be compared.

`./fencepost bench workloads/peak-postgres.json` ran three times each on `2fc462dc` and on `82180485`, in turn, on 32 cores. Both carried its 25,000 rows a second, and all six verdicts were clean.

| commit | the nodes' processor time for an operation, µs | PostgreSQL's lag at p99, ms | cores that the host took |
| --- | --- | --- | --- |
| `2fc462dc` | 294, 273, 282 | 1,260, 537, 384 | 2.3, 5.0, 0.1 |
| `82180485` | 285, 289, 300 | 3,619, 578, 679 | 8.5, 0.1, 0.2 |

The lag can be compared only where the host took little. In those three runs it was higher with the fixes.
