# Unknown parts

While an importing database was away, every entity without a part for it was refused, whichever databases the request named, and promise 5 had been narrowed
to allow that. Simply going ahead is worse: a record without the pharmacy's part says that the patient takes no drugs. So there is a third answer, *unknown*, for
callers that say they understand it.

| question | options | chosen, and why |
| --- | --- | --- |
| Where is it decided? | In grants, patches and reads; or in front of the locks | In front, as before. A request carries the databases that it went ahead without. Its answer names those for which the record still has no part, so an entity that was adopted before the outage is whole without anyone asking |
| Who waits for a database that is away? | Each request, for 2 s; nobody after one failed read; or nobody after a failed *probe* | The probe. One row that cannot be read must not make all others unknown. And a verdict that only requests renew would be stale: after a quiet hour, the first caller would be told of an outage long over |
| A commit of an unknown part | `BUSY`; `FENCED`; or a code of its own | `UNKNOWN_PART`. The first makes clients send the same commit again, which can never succeed, and the second makes them spin. Only a caller that opted in can get the new code |
| Adoption, when the lock is taken | Try again until it is free; or go next | Next. Trying again relied on all new requests waiting for the adoption. Now they may pass it, so a busy lock might never be free |
| `If-Match: "0"` | Go ahead; or `BUSY` | `BUSY`. It asks whether the entity is new, which only the database knows. The Java client opts in for every application, also those that create with `ifVersion(0)` |
| `ETag` | The version; or none | None. If there turns out to be no row, the whole record has the same version |
| `update`, when its function meets the part | Throw at once; or run it again later | Later, without the lock, until the timeout. That is what such a call did before, so no application sees a new exception from a short outage. `ImportCommandTest` demands it |
| `parts()` | Leave the part out; or throw | Throw, and `knownParts()` does not. A patch's answer never was a whole record, and to throw after a saved write would invite a repeat, so there it does not |
| The commands | Always opt in; or a flag | A flag for `get` and `edit`, since `jq .parts.pharmacy` gives `null` either way |

Nothing new is logged but a list of names in a patch's receipt, which an older replica keeps without reading. An older leader ignores the flag, and answers `BUSY`.

## Measured

Three nodes and PostgreSQL with a million rows, importing. One Java client made 500 updates a second, each of an entity that was not adopted, and wrote only another database.
One run, on a 32-core machine **with a load average of up to 140** from other work.

| PostgreSQL | updates | failed | p50 | slowest | slower than 0.5 s | whole records again after |
| --- | --- | --- | --- | --- | --- | --- |
| up | 3,000 | 0 | 35 ms | 121 ms | 0 | |
| frozen for 25 s | 12,500 | 0 | 6.8 ms | 2.08 s | 1,003, all from the first 2.01 s | under 0.4 s |
| killed for 15 s | 7,500 | 0 | 7.0 ms | 2.04 s | 1,002, all from the first 2.00 s | under 0.4 s |

We had expected a killed server to be noticed at once. It takes the same 2 s as a frozen one. Each new reign also has to find out for itself, but a request that was sent on to it [does not begin its wait anew](bugs/N740-change-of-leader-doubles-the-wait-for-a-row.md).

## Do the tests bite?

`ImportStormTest` has a second storm, in which half of the requests allow unknown parts and then try to write them. Five mutants are planted, and each was caught.
