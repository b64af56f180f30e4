# One exchange for an update

## The problem

An update is two exchanges with its client: a preview, and then the commit. At the peak the nodes' kernels spend about 58 µs on those four messages, and their own code about 40.
A client that committed against the version that it last saw would need only one exchange, whenever that version was still the latest.

## How often it would be

A client knows the latest version only if it was the entity's last writer. The workloads choose the client without regard to the key, so that is one time in 600 at best, however uneven the keys are and however much a client remembers.
Busy keys do not help. They are the ones that a client remembers, and also the ones that another client has changed since.

[`CacheHits.java`](spikes/CacheHits.java) counts it on the workloads' own draws.

| workload | entities that each client remembers | it knows the latest version | it knows a stale one |
| --- | --- | --- | --- |
| `peak-short.json`, 1.6 million updates | 100 | 0.04% | 0.6% |
| | all that it wrote | 0.10% | 3.8% |
| `peak.json`, 25 million updates | 100 | 0.02% | 0.2% |
| | all that it wrote | 0.12% | 5.7% |

A hit would save about 45 µs, which comes to 0.05 µs an update (calculated). A stale version costs a commit that is sent in vain and a second run of the function, and comes 9 to 47 times as often.
**So the design loses on these workloads, and it was not built.**

## Other ways to one exchange

| option | why not |
| --- | --- |
| Guess that an entity is new | It would be right for many updates of the short run, which has no preload, and for none of the full one |
| Make the commit depend only on the parts that the function read | The benchmark's function writes the record's version into its parts, as any function does that needs a lock. One that reads nothing can be a patch today |
| Tell clients of each other's updates | Each update would cost up to 599 messages, to save two |
| Send a client's next request in the packet of its last | A client sends each node 44 requests a second, so it would wait for 20 ms |

A patch already is one exchange. The idea would pay for an application that keeps each entity at one server. Its callers that wait for the same entity [share a grant](shared-grants.md) today.
