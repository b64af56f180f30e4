# The override, and the node that was silent

## The problem

An override goes on without some nodes. When one returns, it must lose: in every group, and whatever it took part in before.
Terms and versions cannot see to that. Each side of two overrides that have missed each other leaps from what it knows, and either may leap further.

## What was built

Before any replica goes on, the command adds the override to the charter of every node that answers (`Overrides`). The entry is a random term beyond all that those nodes know of.

| rule | what it says | why |
| --- | --- | --- |
| `leap_beyond_listed_overrides` | Replicas leap beyond the last listed term, and the version by a million | A node whose list is only shorter is then simply behind |
| `conflicting_overrides_part` | Nodes whose lists have each missed an entry exchange no charter, and their replicas make no calls | Nothing tells which is the later ([N140](bugs/N140-fast-clock-lets-earlier-override-win.md)) |
| `silent_stay_out` | No replica calls a silent node, or is called by it, until every shard has served as listed. A group in which the silent are no minority is exempt | It would win some groups and lose others ([N142](bugs/N142-silent-node-returns-during-an-override.md)) |
| `silent_are_not_heard` | Meanwhile its votes and entries are turned away too | One of an older version does not know that it must not call ([N360](bugs/N360-overrides-in-mid-upgrade.md)) |

A node learns another's list from the beats on each wire, and sends nothing before the first. A node that is told of a conflicting charter by a placement group with a leader
removes its stamp and stops. Its next start sets its shards aside, as for a damaged stamp. If no side has a leader, the operator says which counts, by stopping the other.

## What was not built

| option | why not |
| --- | --- |
| The survivors note whom they gave up, and that node rebuilds | The returning node has such a note too, about one of them. The two notes look alike |
| Every silent node rebuilds | A harmless override would cost a disk, and a shard with two silent voters its last copies |
| Refuse an override while a disk is lost and a node is silent | An old disk misses an override just as well, and cannot be seen |

## Limits

- An override that an older version made in the middle of an upgrade is not listed. The first listed one leaps past all that it can have reached ([N360](bugs/N360-overrides-in-mid-upgrade.md)).
- If the command reaches only one node, and that falls silent before it has told another, a second run conflicts with the first. That node is then rebuilt for nothing.

[The model](../lab/models/override.pml) holds with the four rules, and breaks without each.
`./fencepost torture --overrides --seconds 50 --rate 150` was clean with the seeds 1, 2 and 3. The first run of seed 3 stalled with every node up: a survivor had restarted before the override was finished,
and torture ran the command again too late. That wait is the cost that N142 records. No disk forgets in those runs, so they never make two overrides conflict.
