# Judgements that had been relaxed

A review of the history found checks that had been loosened, some after a failing run. This is what became of each.

| commit | what was relaxed | now |
| --- | --- | --- |
| `a4abab9f` | An event could find two more rows after a loss | Undone with the fix of repairs |
| `6008924d` | A part without its events was excused if it is listed as lost | It stands. A resync restores a lost part, and nobody has its events any more |
| `0c25b84e` | `reconcile` imported before it judged a read, and a refusal need not name the old node | Both undone. No entity is left ahead now, so no plan kills a `reconcile --all` over such entities any more |
| `31569110` | P122 went from 5 s to 10 s | It stands. The manual gave no time for it, and a database must first count as down. The limit on deliveries was never changed |
| `96290dce` | P12 and P35 yield to the wait for a database | It stands, as the cost of noticing old disks |
| `6029a52f`, `887ce51b` | Waits were excused after a restore | Undone with the fix of waits |
| `8fea7697`, `01432156` | N230, N440 and N442 pass on a later alarm | It stands. A paused database no longer lets old disks serve, but one that was down since before the copy does |
| `59b63759`, `d34bad89` | Nine cases left the default engine | Undone. Four are back as they were, and five run on both engines. N390 and N391 again fail if the default engine gives a copy up |
| `47deb84a` | Torture rights fast clocks before it demands the charter's leaders | It stands, and so does the bug: on the new engine, such a node leads nothing |
| `b3399ff6` | The nodes' code cache grew | The test was wrong. Its own option had left them a fifth of the usual size |
| `bf2df508` | Fewer probes named a second database | On the default engine all do again, since `c0bdec8b`. The new one has four times as many probes, and a quarter do |
| `52d8d17f`, `92967a95`, `43205a9e` | The commands' priority, fewer bridges at once, and larger disks | No bridge is needed now. The others stand |
| `722c1d29` | A third of the ward could stay in doubt | Undone. A write whose database was closed is settled by its entity's version, and one doubt for each caller is allowed |
| `40b705f9`, `13f2c20a` | P18 and P41 each got an exception | They stand, as the costs of two fixes |
| `58effb25` | Fewer doomed keys and unadopted rows, and `import --wait 30` | The numbers are back. The wait is shorter than the default, and so stricter |
| `6adc25ac` | `check` does not warn of statements without `read` | It stands. That changed the product, and no judgement |
| | A node could end for a full or hung disk | Undone |
| `ce91c378`, `7784e082` | The pooler's rule, and P99's | They stand. The review found that they follow a changed rule or mend a plan |

N310 still cannot tell, since `pause` waits for a node that is named as stopped. Z3's last step still assumes the default engine.
The tests that give a leader ten more seconds have not been run without those.

## Still weaker than before

An independent review of the tests that changed with the new repairs and overrides found checks that had been lost. A second review read every check that has lost lines since 2fc462dc. These are still weaker.

| where | what is no longer checked |
| --- | --- |
| The plan `reconcile` | `reconcile --keep row --reason ahead` through a leader's death, after the command itself is killed, or beside an import. An override now takes the entities back from their rows, so that command finds none ahead. The check needs another set-up, such as a stranger's tokens |
| `overrides.py` | The leap of tokens before the silent database is imported. `LostDisksTest` and the case TA5 still check that |
| `ConflictTest` | An update that looks like an outage now holds up an ordered database for ten seconds, by design. The test allows twenty, so nothing checks that bound |
| `EventRepairTest` | A decision's value may be written twice, where once was demanded |
| The promises | The wait for a database after a reboot now needs one that is not paused and has a mark, and may take 15 s. That is the cost of the fix of DC2. P92 had lost its histories that need a retry or deferral, and has them back |

The others are back, in the form that today's rules allow.

| where | what is checked again |
| --- | --- |
| The simulator's `Deliveries` | `decision` and `may_be_repeat` are set only for their causes, and `also_restores` only after a repair has asked for it. `fence_went_back` is never set, since no simulated fence goes back without its data. A part that is passed over has its predecessor |
| `EventRepairTest` | No void part is written in any manner, exactly the passed parts are listed, and keeping the part beside large events loses nothing |
| `ChangedRowTest` | A digest that is renewed over a `NULL` column does not call it written, unless the part agrees. An event that knows its part now waits for such a column, so a give-up and an event without its part renew the digest |
| `ResyncTest` | A decision for the row takes effect during a pause, after a lost fence. Queued updates no longer arrive in a pause, so their rows are still checked after it |
| `ResyncPlanTest` | Where `write` and `restore` differ, a resync restores no queued part. It no longer leaves such an entity to an operator, since the courier runs both |

The second review found `IntactRowTest`, `PairTest`, `WaitingTest`, `TiedTable`, `LoneShard`, `EventStatementsTest` and the case A8 as strict as they were, or as strict about a new rule.

## Cases that could no longer reach their checks

A run of the cases found five that said `unclear`. An independent check confirmed that the first four are as strict as they were, and that CO5 still shows its bug at 2fc462dc. F1 got the same change as E14 afterwards.

| case | change |
| --- | --- |
| CO5 | It cuts whichever node leads, and no longer waits for the first replica |
| E14, ST3, F1 | They give `--empty` for stores that never run, as the fix of DC16 demands |
| TB11 | It goes on when a command outlasts its thirty `ALTER`s |

The check of the promises took a record without its unknown parts for a wrong one, which broke the plan `override`. It now leaves those parts out, and still judges whether they may be unknown. The same check confirmed that.

The plan `strangers` took an absent row for a delivered deletion, and under load inserted that row before the entity's first update had arrived. That is by reading. It now waits until the deletion is applied, and its checks are the same. Nobody else has reviewed this.

The plan `keys` broke its limit of 2 s beside four other plans, and also alone on four cores with the product of `924eb04a`. It was clean on twelve cores, unchanged. Why an ordered database falls behind at some 30 updates a second under overload was not shown. One guess is that a batch which takes over a second makes the next one search the catalogue again.
