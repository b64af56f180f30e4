# A manual that can be read

## The problem

The manual had grown to 66,000 words in 26 pages, since each fix had added its sentence. The page on guarantees named its tests and planted defects, and a newcomer met commits and formats that they had never had.

## The options

| option | words in the manual | why not |
| --- | --- | --- |
| Shorten each page in place | not tried | The pages followed the order in which features had come, so one task lay on four of them |
| Delete the fine print | 19,000 | Much of it is the only statement of a limit, and several cases read it |
| Move the fine print into the code's comments | 19,000 | Whoever writes a department's procedure does not read the dialects' sources |
| **Write pages by task, and move the fine print to a page beside its module** | 19,000, and 13,000 beside the modules | Chosen |

Counted by `wc -w`, the new pages had 18,800 words before the worked hospital, child rows and rights were added.

## Where things went

| from | to |
| --- | --- |
| The servers' settings, numbers, stored code and failures | `targets/README.md` |
| The rare cases of repairs, overrides and restores | `cli/README.md` |
| The engine | `node/README.md` |
| The benchmark's method | `workloads/README.md` |
| Which test attacks which promise | `lab/promises/TESTS.md` |
| The costs of single fixes | [The journal](costs-of-the-fixes.md) |

The pages beside the modules were moved and not rewritten, so they still name earlier versions, and are dense. A known issue's case is named in a comment, which a test reads and a reader does not see. Another test follows every link and alert to its section.
