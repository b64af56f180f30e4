# The check of the promises at `98c2e793`, with two engines

[The check](../lab/promises/check/README.md) records what clients send and get back while real nodes, disks and databases fail, and judges that against [each promise](../lab/promises/PROMISES.md).
*Held* is only as wide as the check. [The known issues](../README.md#known-issues) break promises in ways that it does not always try.

**All 36 default plans ran with seed 9104 at `98c2e793`, and 34 were clean.** Of the default engine's 116 promises, 109 held, 4 were broken, and 3 were not covered.
No update was lost. [The new engine](#the-new-engine) has results of its own.

    lab/promises/check/run --seed 9104 --jobs 5

Five plans ran at once on 28 cores, and the machine's load reached 200. The two plans that were not clean ran again with the same seed at `82180485`, on twelve cores each, and were clean.

| plan | promises | what happened | cause |
| --- | --- | --- | --- |
| `keys` | P92 | Four ordered databases did not all come within 2 s of their queues. One fell 20 s behind. Nothing was parked, and all arrived once the load ended | Ordered databases deliver slowly when the processors are overloaded. No limit was changed for the second run |
| `strangers` | P87, P88, P90 | A row that the plan inserted was parked as never adopted, where it expected a changed row | By reading, the plan inserted it before the entity's first update had arrived. It now waits for that. Nobody else has checked this change |

| what the records hold | number |
| --- | --- |
| HTTP requests | 1,731,354 |
| Java calls | 780,572 |
| Corruptions of a record that the self-test caught | 75 |
| Events in the databases | 20,058 |
| Functions that ran on a preview | 413,213 |
| Functions that ran on a preview, and then again | 38,851 |
| Functions that were shown a record that was never saved | 3,251 |
| Looks at a deposed leader after its successor had saved a write | 10,795 |
| Looks by a client within 50 ms of its thaw, after another had saved a write | 192 |
| Looks into a database after a grant that waited for it | 706 |
| Looks into a database after a write that waited for it | 813 |

The rules that a plan judges on the spot have not all been seen to fail.

## Promise by promise

A promise counts as held if any plan judged it, and none broke it.

| | promise | result | judged |
| --- | --- | --- | --- |
| P1 | An acknowledged update is never lost | held | 901,310 |
| P2 | It reaches every database that it names | held | 2,183,260 |
| P3 | No update takes effect twice | held | 2,200,081 |
| P4 | Every database applies an entity's updates in token order | held | 2,200,105 |
| P5 | An older token is refused | held | 25,432 |
| P6 | The lock is held until the update is durable; no update vanishes | held | 762,033 |
| P7 | Tokens rise | held | 309,045 |
| P8 | A read, a grant or `update` shows the latest acknowledged update | held | 1,079,343 |
| P9 | No database shows an update without the earlier ones | held | 2,200,081 |
| P10 | Lag is reported | held | 1,894 |
| P11 | A cut-off node refuses grants and writes | held | 18,925 |
| P12 | An unavailable database delays only its own queue | held | 7,489 |
| P13 | Catch-up does not starve live traffic | held | 7,018 |
| P14 | A node's fault never costs a right answer | held | 758,637 |
| P15 | An old or empty disk catches up before it votes or answers | held | 201,090 |
| P16 | A refused write is never saved | held | 142,183 |
| P17 | An unknown write is whole or absent, and nothing is invented | held | 908,559 |
| P18 | A write sent again gets the first one's answer | held | 135,775 |
| P19 | Receipts last their time (at a setting of 30 s) | held | 93 |
| P20 | A reused token or key is refused | held | 27,672 |
| P21 | No token is given twice, and one allows one commit | held | 1,217,604 |
| P22 | A released grant allows no commit | held | 19,920 |
| P23 | A frozen or absent holder holds up others only for its lease | held | 3,543 |
| P24 | Waiters are served in order (not shared turns) | held | 3 |
| P25 | A record holds exactly its version's parts | held | 1,079,318 |
| P26 | Patches are atomic, and honour their conditions | held | 467,090 |
| P27 | HTTP errors are as documented | held | 218,329 |
| P28 | No safety promise depends on a clock | held | 65,897 |
| P29 | Only a function's last run is saved | held | 216,262 |
| P30 | An update that throws or changes nothing writes nothing, and harms nobody | held | 251,173 |
| P31 | Nobody hears of an unsaved update | held | 251,173 |
| P32 | Java calls end in time, in a documented way | held | 780,572 |
| P33 | An interrupted call has a true outcome (not closing or cancelling) | held | 7,861 |
| P34 | Clients follow leaders, splits and new nodes | held | 17,453 |
| P35 | A healthy majority serves | held | 3,741 |
| P36 | A full or hung disk is no worse than a dead node | held | 288 |
| P37 | All serves and drains again with no operator | held | 450 |
| P38 | No node stops by itself without cause | held | 2,511,927 |
| P39 | One damaged disk is rebuilt | held | 10,379 |
| P40 | Two lost disks wait, and an override is safe | held | 155,514 |
| P41 | BACKLOG_FULL only for a full backlog, and whole | held | 1,217,791 |
| P42 | Status tells the truth | held | 1,930 |
| P43 | Once and in order on PostgreSQL and MariaDB, in all three ways | held | 1,140,610 |
| P44 | Values arrive as they were saved (text, whole numbers and JSON only) | held | 1,140,610 |
| P45 | A rejection parks one chain, until a repair and a retry | held | 2,904 |
| P46 | An update that cannot be delivered holds up only its entity | held | 11,648 |
| P47 | An outage parks nothing and raises no false alarm | held | 13,838 |
| P48 | Only an update that was given up goes without its data, and stays listed | held | 9,189 |
| P49 | A restored database raises an alarm | held | 14 |
| P50 | verify finds differences, and only those | held | 43 |
| P51 | resync repairs what is behind, and skips nothing that lags | held | 24,132 |
| P52 | An import adopts every row, hides none and writes nothing | held | 14,938 |
| P53 | Changing the list of databases loses and repeats nothing | held | 5,472 |
| P54 | database check finds unsound tables and rights (not server settings) | held | 17,151 |
| P55 | The example and the migration guide (not the rejected charge, the write by hand or the old account) | held | 2,049 |
| P56 | Adding, splitting, draining and replacing cost no right answer | held | 133,600 |
| P57 | Steps resume and end with three voters (not zones) | held | 23 |
| P58 | A down database holds up no replacement, and its split stops no shard | held | 394 |
| P59 | Shards serve and elect without the placement group (not restarts) | held | 10,313 |
| P60 | Unsafe requests are refused | held | 6 |
| P61 | Rolling restarts and upgrades | held | 63,971 |
| P62 | Bad clients cost bounded memory | held | 49 |
| P63 | No secret or value in status, logs or folders | held | 896 |
| P64 | The benchmark's verdict | not covered |  |
| P65 | Nothing rests on a preview that was not saved, or was stale | held | 413,213 |
| P66 | No preview for a second run or for a caller that locks first (not the setting) | held | 469,075 |
| P67 | An empty commit is fenced | held | 10,812 |
| P68 | Unknown parts are named, and never written | held | 7,030 |
| P69 | No row that was never adopted is replaced | held | 12 |
| P70 | Once for a token, also through resync and giving up | held | 33,292 |
| P71 | A missing fence table raises an alarm, and is not made anew | held | 9,178 |
| P72 | Every column type is exact or refused (44 types, one value each) | held | 4 |
| P73 | An update that keeps failing is parked, and goes on by itself | held | 9,180 |
| P74 | A sick node stands aside within 5 s, and returns with no restart (failing syncs only) | held | 297 |
| P75 | Writes are refused for room only without a majority that has some (not the budgets) | held | 97 |
| P76 | The budget of receipts | held | 83 |
| P77 | An override leaps past the databases' tokens | held | 85 |
| P78 | No backlog holds up a split (not the room for a move) | held | 1 |
| P79 | What a node may read, and where it may connect | held | 7 |
| P80 | No request stops a node | held | 10 |
| P81 | Upgrades keep every promise, and can go back | held | 55,545 |
| P82 | No page of another origin writes, and the console gets no value (no browser is run) | held | 768 |
| P83 | The TypeScript client (not its numbers) | not covered |  |
| P84 | The OpenAPI document has every status that an entity's routes gave (not the bodies) | held | 1,565,932 |
| P85 | Cleaning the records' files changes no record (not their size) | held | 32,087 |
| P86 | resync delivers all that is queued | held | 1,895 |
| P87 | What is lost for good is listed, until it is accepted | **broken**, and held in the second run | 1,101 |
| P88 | One command reconciles all entities | **broken**, and held in the second run | 25,665 |
| P89 | A new cluster takes no part for absent, and takes over its databases | held | 10,986 |
| P90 | No update overwrites a row that someone else changed | **broken**, and held in the second run | 16,639 |
| P91 | A column is adopted while updates go on | held | 23,745 |
| P92 | A valid history arrives despite keys between entities (not deferrable keys) | **broken**, and held in the second run | 7,921 |
| P93 | True conflicts park, and one command settles them | held | 4 |
| P94 | With notes, a restart waits for nobody, and an earlier copy is noticed | held | 43,773 |
| P95 | A machine that is reverted with its memory catches up before it votes | held | 12,593 |
| P96 | Old disks after a reboot wait, and one database is enough to tell | held | 80,429 |
| P97 | A pooler changes nothing, and no session keeps anything of ours (PostgreSQL only) | held | 41,554 |
| P98 | Connections stay within their limit while a standby is down | held | 34,537 |
| P99 | A refused password rests, until its file is saved again | held | 2 |
| P100 | Typed files are strict JSON (options files only) | held | 4 |
| P101 | Status shows a quiet database as down (not the waits for locks) | held | 2 |
| P102 | verify passes no row that it could not check | held | 1 |
| P103 | An account that may not alter the fence is told the statement | held | 2 |
| P104 | No stranger's session is ended | not covered |  |
| P105 | resync replaces no changed row unasked | held | 4 |
| P106 | Every event runs exactly once, and in order (not from TypeScript) | held | 20,058 |
| P107 | Events run in their part's transaction, after the part | held | 24,575 |
| P108 | An update with only events leaves the parts as they are | held | 4,434 |
| P109 | A repair runs each queued event, or lists it (not for a database that is ahead, or importing) | held | 2,610 |
| P110 | What a wait says of an update is true | held | 2,533 |
| P111 | A lock that waits for a database is granted only once that has every update | held | 844 |
| P112 | A loss holds such locks back until it is accepted | held | 24 |
| P113 | Events and waiting are refused whole during an upgrade (not old stores) | held | 14 |
| P114 | The cache of records changes no answer | held | 12,269 |
| P115 | A lock that waits for a sick database lets others pass | held | 4 |
| P135 | A shard without a leader does not fail every node's /readyz | held | 1 |

## The new engine

**The check of [the new engine](../node/README.md) is unfinished.** Of its 44 default plans, 10 were clean, 2 broke time limits, 4 were cut short, and 28 were not run. No record that was judged shows a lost update or a wrong answer.
Each ran by itself with seed 4101, on two to six cores of a machine whose load was between 150 and 300. Earlier tries, with less than two cores, never reached their first fault. All gave the nodes a fifth of the usual code cache.

| plan | commit | result |
| --- | --- | --- |
| `restarts`, `upgrade` | `9e7cae9c` | Clean |
| `override`, `syncs` | `1ef072ed` | Clean |
| `disks`, `nodes`, `reboots` | `0975c7c1` | Clean |
| `suspension` | `7f36402b` | Clean |
| `growth` | `ca280286` | Clean |
| `notes` | `aae028c5` | Clean. At `0975c7c1` it broke P37 and P94: after two old disks, half of the shards still waited when one true disk was put back. That is fixed |
| `reshape` | `f3bd5fc5` | **Broke P12, P57, P58 and P78.** A dead node's replacement took 82 s, against a limit of 60, because it got one replica at a time. A split that was ordered under overload never began, and the cause is not known |
| `forgetting` | `0975c7c1` | **Broke P37 and P57** on two cores. Status said for minutes that the placement group had no leader, which cut the plan short. A breach of P40 was the plan's own mistake: it looked for 24 entities in a list of 20. With that mended, it was clean at `ca280286` on six cores |
| `restore` | `f3bd5fc5` | Ran out of time. The callers' answers after the first restore were right, and the databases' histories were not judged |
| `backup`, `slow` | `aae028c5` | Cut short by overload, before anything of their own was judged |
| `records` | `aae028c5` | Cut short, because the nodes' logs filled the memory that the check had for its disks. It now has more |

None of the plans that exist only for this engine has yet been seen to fail for a planted defect.
