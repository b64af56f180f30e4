# The code of two updates is never interleaved

## The problem

With a true `independent_entities`, 28 of 30 accounts were opened under another patient's number ([QB5](bugs/QB5-after-trigger-gets-another-patients-number.md)).
A declaration let a batch write all its parts in one statement, and run all its events afterwards, unless a search of the SQL text found a word such as `currval`.
But a declaration speaks of rows, and these values pass through the session: a sequence's last number, a setting, a variable or a temporary table.

## The options

| option | verdict |
| --- | --- |
| Search for more words, and in more places | Rejected. Each of the three finds was a place that the search had missed, and dynamic SQL or another language defeats any list |
| Let the declaration vouch for the session too | Rejected. Nobody who declares knows what each default and trigger asks of the session, and the mistake is silent |
| Share a statement only where no code can be interleaved | Chosen |

## The decision

A declaration may change the order of entities, put them into lanes, and write their tokens first. Each update's part and events still run together.
Neighbours share a statement only if they have no events and no child rows. On PostgreSQL the catalogue must also show that the table has no trigger, rule or cascade, and no function of the department's in a default, check or policy. MariaDB runs all of a row's code with that row.

That deleted the second way of writing in `Succession`, the events that ran behind other entities' parts, the shared `INSERT`s of events, and three searches of text.
Child rows lose their shared statements too. A child's default may ask for the number that its parent has drawn, and the catalogue does not tell that from a plain serial column.

## The cost

Each such update now sends statements of its own, in the same few round trips, as `RoundTripsTest` shows. The loss of speed has not been measured: the one try was on a machine too busy to give a figure. `lab/speed/ward-alone` times the ward that it hits hardest, and the figures for declared code in the manual are from before this change.
Pipelining may win some of it back, but sharing must not.

## The test

`SessionValuesTest` makes each schema that a carrier (sequence, setting or variable, temporary table), a giver (default, trigger before or after, event) and a taker (row trigger, statement trigger, a child's default, an event, its default) allow, on both servers. It compares a batch, unordered and in lanes, with the same updates one by one.
