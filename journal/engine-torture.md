# Torture on our own engine

[The gate](engine-acceptance.md) asks for five clean runs with fresh seeds in each mode. After a failure, that mode's five begin anew.

## What stood in the way

| symptom | cause |
| --- | --- |
| `--secure --seed 9` never healed | The harness overrode with the operator's certificate, and dropped the refusal. The manual has always said that it takes a node's. The product was right |
| Half of the overrides failed | Nothing printed why. In each failure that was read afterwards, another fault had just stopped a node or its disk, or the node was still starting |
| Plain runs needed overrides, and in seed 7 a disk stayed lost | In the runs that were read, a second node rebooted or its disk failed before the lost one had caught up. The rule was the same before. A restart took about 10 s on these cores, so it happens often |
| Damage hit only blank snapshots, and the log never filled a file | The thresholds are for each shard, and there are now 24 in place of 3. They are an eighth now, and a file of the log has 4 MiB |

Torn and flipped logs, flipped tables, crashes in snapshots, and guarded starts after power cuts were then each seen in some run. [Reading the code](histories.md#what-an-independent-reading-found) found more bugs than torture did.

## The gate's runs

Each has 60 s of faults at the default rate, and a seed drawn at random. Each had four cores or half of that, on a machine with a load above 150.
So nodes spent much of the time starting, and **some runs checked few updates**. The best trial runs checked 25,000.

| mode | seed | commit | verdict | faults | updates checked |
| --- | --- | --- | --- | --- | --- |
| plain | 926935 | `aae028c5` | clean | 40 | 2,304 |
| plain | 616467 | `aae028c5` | clean | 39 | 2,489 |
| plain | 375215 | `aae028c5` | clean | 37 | 688 |
| plain | 535322 | `b990969c` | clean | 40 | 9,053 |
| plain | 271950 | `47deb84a` | clean | 45 | 855 |
| `--growth` | 478958 | `aae028c5` | clean | 44 | 5,566 |
| `--growth` | 170903 | `aae028c5` | clean | 43 | 9,151 |
| `--growth` | 113746 | `aae028c5` | **not clean** | 41 | 0 |
| `--growth` | 727787 | `2ff9cb59` | clean | 44 | 1,817 |
| `--growth` | 139441 | `2ff9cb59` | **not clean** | 39 | 0 |
| `--growth` | 113746 | `b990969c` | clean | 41 | 2,846 |
| `--growth` | 113746 | `47deb84a` | clean | 41 | 4,451 |
| `--growth` | 200345 | `47deb84a` | clean | 42 | 1,010 |
| `--growth` | 882259 | `47deb84a` | clean | 43 | 844 |
| `--growth` | 654080 | `47deb84a` | clean | 46 | 399 |
| `--growth` | 139441 | `47deb84a` | clean | 39 | 3,595 |
| `--growth` | 504802 | `47deb84a` | clean | 47 | 2,824 |
| `--growth` | 977769 | `47deb84a` | clean | 41 | 26,757 |
| `--overrides` | 18993 | `aae028c5` | clean | 40 | 1,953 |
| `--overrides` | 933222 | `aae028c5` | **not clean** | 41 | 0 |
| `--overrides` | 481779 | `2ff9cb59` | clean | 41 | 957 |
| `--overrides` | 333706 | `2ff9cb59` | clean | 39 | 2,580 |
| `--overrides` | 201070 | `2ff9cb59` | clean | 37 | 1,929 |
| `--overrides` | 34346 | `b990969c` | clean | 36 | 5,011 |
| `--overrides` | 967935 | `2ff9cb59` | clean | 41 | 3,048 |
| `--secure` | 732988 | `aae028c5` | clean | 35 | 6,652 |
| `--secure` | 148060 | `aae028c5` | clean | 40 | 1,372 |
| `--secure` | 218425 | `aae028c5` | clean | 41 | 246 |
| `--secure` | 889200 | `b990969c` | clean | 39 | 1,084 |
| `--secure` | 564613 | `47deb84a` | clean | 43 | 941 |
| `--real-databases` | 274988 | `aae028c5` | clean | 47 | 4,902 |
| `--real-databases` | 807142 | `aae028c5` | clean | 47 | 7,406 |
| `--real-databases` | 183424 | `aae028c5` | clean | 47 | 341 |
| `--real-databases` | 664368 | `b990969c` | clean | 54 | 788 |
| `--real-databases` | 942402 | `47deb84a` | clean | 48 | 390 |

**933222** was a bug. Twice only one node answered the command, and each listed an override that could revive nothing. The two conflicted, so the shards never served again.
Such an override is now refused (`minority-overrides-by-itself`).

**113746** ended with every replica caught up, but one node called itself slow for two minutes and led nothing, while torture waits for the charter's leaders. Its history was therefore not checked.
That node's clock ran at 200%, and two peers' at 50% and 80%, so it may have measured the same crowded cores as much worse. It may also have had a smaller share of them. Neither was shown.
Nothing was changed, so it can happen again.
In the last run of 113746 the node was slow until its clock was righted, and fit 18 s later.

Each mode ends with five clean runs on fresh seeds, but they are spread over four commits. The last is `47deb84a`, and `b990969c` is not on the main branch.

## Trial runs before that

These ran on unfinished trees, with chosen seeds. Clean: 7, 11, 21 and 24 plain; 8, 12 and 25 with `--growth`; 1, 2, 13, 23 and 26 with `--overrides`; 9 (120 s) and 15 with `--secure`; 2 and 14 with `--real-databases`.
Seed 22 with `--growth` was not clean. Tests with nine times its weight shared its cores, its nodes waited up to 4 s for a processor, and the overrides and moves ended after torture's limits.
