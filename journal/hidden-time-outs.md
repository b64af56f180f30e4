# Believe no answer that took as long as a wait for a lock

## The problem

A delivery waits a second or so for a locked row, and for ten seconds after a time-out it does not wait at all. A department's session waits far longer, so its code was not written for such a time-out.
It may swallow it, as `DELETE IGNORE` does ([YB12](bugs/YB6-procedure-skips-a-locked-row.md)), or raise it as a refusal ([AB9](bugs/AB9-reworded-lock-time-out-parks-for-good.md)). The update was then called applied, or was parked for good.

## The options

| option | result |
| --- | --- |
| Look for `DELETE IGNORE` in the code, and read the server's sum of waits | This was the first fix. It missed unreadable code and all handlers, and took others' waits for its own ([AE3](bugs/AE3-others-lock-waits-stop-a-slow-procedure.md)) |
| Wait long, and end the statement by its own time limit | Tried on both servers. PostgreSQL's limit passes through `WHEN OTHERS`, but MariaDB's handlers reworded and swallowed theirs |
| Never let a department's SQL run without waiting | Not built. Each of a hundred locked rows would cost a second for each halving of the batch |
| **Doubt what took as long as a wait, and probe without waiting** | Chosen. It reads no code, and is the same for both servers |

## The rule

1. The fences and mapped rows are locked as before, also without waiting. From the first write on, a transaction that may commit always waits (`WaitWatch`).
2. Its answers, good or bad, count only if no statement took four fifths of that wait, or the second after which PostgreSQL [reports a deadlock](bugs/MB5-handler-hides-a-deadlock.md). Otherwise it is rolled back, and divided into eight.
3. A single update that raised doubt is *probed*: run without waiting, and rolled back (`Probes`). That shows its own time, and its wait is made longer than that. If it outlasts that wait too, it is locked.
4. After a time-out behind a department's SQL, pieces are probed first. That finds the other locked rows without waiting, as before, but what passes is run again in earnest.

A stall of the node or the server can raise doubt too. It costs a rollback, and only a second stall around a quick probe sets an update aside.

PostgreSQL's statements are bounded by the time of their whole pipeline. MariaDB's pipelines are too long for that, and it goes on after an error, so the server notes its clock between statements, and stops waiting after one that was late.
It does so before each of the first eight repeats of a statement, and before every eighth after that. Before, the later repeats did not wait at all, which is just what hides a time-out.

## What it costs

- MariaDB runs one more `SET` for every eight statements of a long pipeline.
- While rows stay locked behind a department's SQL, each batch is run twice.
- The first slow update in a minute is run three times. One that leaves no time for that is set aside once.
