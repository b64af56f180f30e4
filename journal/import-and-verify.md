# The speed of import and verify

## The problem

Import and verify should take time in proportion to the cells, also with 600 columns, and reach 100,000 narrow rows a second. Neither had been measured on mapped tables since [the first import](import.md), nor ever on MariaDB.
`lab/speed/tables` now does that, on three new nodes. Half of the columns hold a number, and half a short text.

## Measured

A virtual machine of 32 cores ran both servers' clusters side by side, three times. The times include the command's start and the nodes' first compiling. These runs had the first three changes below.

| seconds | plain `SELECT` | import | verify | resync of every row | verify after that |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL, 1,000,000 × 5 | 0.7 to 0.8 | 19.6 to 20.3 | 12.6 to 13.1 | | |
| MariaDB, 1,000,000 × 5 | 0.9 | 24.5 to 26.1 | 14.1 to 14.8 | | |
| PostgreSQL, 8,000 × 600 | 0.5 to 0.6 | 4.3 to 4.5 | 3.6 to 3.8 | 14.1 to 14.3 | 3.4 to 4.0 |
| MariaDB, 8,000 × 600 | 0.5 to 0.7 | 4.4 to 4.9 | 3.5 to 3.7 | 11.1 to 11.4 | 3.7 to 3.9 |

So width is no gap: as many cells take a quarter of the time in a wide table. **Narrow rows miss the target,** with 38,000 to 51,000 a second in an import, and 68,000 to 79,000 in a verify.

The whole script took 110 s. Without those changes it was ended after 130 s in all three runs, by a limit that was set too low, and before it had printed anything. So what each change gains by itself is not known.

One warm process on four crowded cores called the target directly, with 40,000 × 5 and 1,000 × 600 cells. It took these microseconds of its own.

| PostgreSQL; MariaDB | for a narrow row | for a cell of a wide row |
| --- | --- | --- |
| Listing the keys | 2 to 6; 3 to 4 | under 0.1 |
| Reading an imported row | 19; 11 | 0.5; 0.4 |
| Reading a row that has a digest | 20; 16 | 1.3; 1.1 |
| Comparing it with its part | 3; 2 | 0.4; 0.3 |

## The changes

1. A verify compares four pages at a time on each node, where it took four in all. It lists the rows meanwhile, and no longer afterwards.
2. An import's second listing has several pages under way, as its first has.
3. A row whose digest is unchanged is not judged column by column. That judging was about a fifth of the profile of reading.
4. `Pages` fetches the next pages of keys ahead.

Listing is the one step that ran in a single sequence. A page of 4,096 keys takes four queries over all of them, of which three were timed at 3 to 4 ms each, besides some ten round trips for the catalogue. With the server's 5 µs, a key took 7 to 11 µs.
That fits the table: a verify lists once in 13 s, and an import twice in 20.

| option for the listing | |
| --- | --- |
| Spare it the tokens, and the search among deleted keys | Each is a quarter of the server's part at most |
| Larger pages | They spare only the fixed part, and long keys make a page megabytes |
| Divide the keys into ranges | The command does not know the server's order, so it cannot tell where a range ends |
| **Fetch the pages after some landmarks ahead** | A landmark takes one of the four queries. A page is cut at the landmark that it contains, which needs no order. If it lacks it, the rest is listed as before |

With the fourth change, one run on PostgreSQL took 11.5 s for the import of a million narrow rows, and 9.5 s for the verify. That is 87,000 and 105,000 a second. It had the machine to itself, which the runs above had not, so the gain is not all that change's.

## What went wrong

A profile of three nodes on four cores showed nothing, since it was mostly the compiler and code that was not yet compiled.
