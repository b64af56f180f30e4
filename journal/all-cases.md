# All cases on one commit

The 660 cases ran at `537c236c`, 14 to 17 at a time on 32 saturated cores, which took about 45 minutes. 602 said `gone`, 7 `BUG` and 29 `unclear`. No lost update or wrong answer showed that was not already known.
Another 22 were left out for want of time, and ran [later](#the-rest).

| cases | cause | since then |
| --- | --- | --- |
| JH13, K5 | Known delays | They are expected to fail |
| NB3, JH16 | Real bugs | They are fixed, and each has passed once |
| NA2, NA4, A1 | Their code is undeclared, and so is now ordered | They are adapted. All three pass |
| Z3 | An orderly stop suspends the silent node, so a reboot rightly waits for nobody | The case lets that node vote again first, and passes |
| N421, N555 | They relied on mixed versions, and on a key during a pause | They are adapted, and pass |
| D7, D17, N120, N240, N621, N778, N887, TB4, TB16, TB23, XC1 | Probably the wording of the check's new advice | That is reworded, and all pass |
| C3, C5, C6, C7, C9, CO6, CO9, CO10, CO11, N181, ST5 | Probably starved processors | They pass, but for CO11 and ST5, which are below |
| JO22 | Its false clock names threads that no longer exist, so no time passes. CO7 uses the same clock, and so shows nothing | An agent now moves the shards' clock alone. JO22 showed its bug again, which is fixed, and both pass |
| N950 | It upgrades node by node | It stops all nodes once, and passes |
| N673 | It meets two waits for the standby where it expects one | Those were marks, which go before a delivery. A trigger now lets them by, and it passes |
| TC14 | With syncs of 4 s, its update now gets 504 | The disk now slows down after the update is saved, and it passes |

## The rest

The cases that were left out or not run again ran on `84d5233c`, most of them with that day's fixes of receipts, pauses and backlogs. They ran two to four at a time on four cores, beside builds, and most with only the JVM's first compiler. Each verdict is of one run, unless it says otherwise.

| cases | result |
| --- | --- |
| N440 N441 N646 N690 N760 N792 N860 N861 N893 N980 N981 N982 OP10 PR1 PR2 R1 R2 R3 R4 Z11 A1 C3 C6 C7 CO6 CO10 | `gone` |
| N120 N778 N887 TB16 TB23 XC1 D7 D17 | `gone`, since the check refuses the database. The first six name their own problem. Of D7 and D17 only the refusal's end was printed |
| ZC2 | It no longer filled the disk, since the node gives up its log. Once mended, it found [a real bug](bugs/ZC2-second-backlog-keeps-a-node-aside.md). With the fix it passed in three runs of four |
| CO11 | It passed in two runs of three |
| N600, ST5 | `unclear`: these cores could not carry their load. N600 said `gone` shortly before the full run. N690 was `unclear` too in its first run |

**Not explained.** In the failing runs of ZC2 and CO11, and in one of ZC2 before its fix, status called the node `unreachable` 30 s after the backlog was delivered. A build shared the cores each time. The node's log was not kept, so it is not known whether it had ended or was only starved. The runs that kept it did not fail in that way.

## Known issues that had no case

| issue | result |
| --- | --- |
| A tied update passes a rewind after `database resume` | [Fixed](rewind.md#what-the-tests-found), with a seeded test and no case |
| `verify` makes a table in a pause | Fixed. N983 says `BUG` before and `gone` after. At first it held the `CREATE` alone, and passed without the fix, probably because the idle transaction was ended |
| Sixteen parked entities | N984 shows it, with 17. Rejected updates did not, since they are parked before they can fill anything |
| Five nodes with a wrong password, MariaDB's fail-over, a rounded column, a lock that waits anew | N985, N986, N987 and N989 show them |
| A changed array after a restore | N988 shows it. At first it said `gone`, because the row was adopted without a field, which was [a loss of data](bugs/N990-restore-drops-a-field-that-is-never-stored.md) and is fixed |

The controls of the new cases were not run. `reconcile` beside a slow database, and the issues of placement, still have no case.
