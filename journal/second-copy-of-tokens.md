# A second copy of each token

## The problem

A fence can be put back without its data, to a state that lacks nothing but updates whose commits were never confirmed. No witness shows that, so [those updates ran again](undecided-updates.md), and a charge was booked twice.
A count beside the stamp had been rejected, since it adds a write to every transaction. A wrong answer outweighs that cost.

## The rule

A database that has events, or own statements that do more than set a state, keeps one digit for each entity in the stamp's table. The digit is the entity's token modulo a prime of 20 bits, and is written in the same transaction as the fence (`TokenCopies`).
It is read only for an update that may be a repeat. If it is there and is not that of the fence's token, the update is parked as undecided. A repeat that only sets a state passes, and leaves such a digit as it is, since an event may follow it.

The digits share the slots of the idempotency keys. So there is no new table, column or right, and nothing to migrate. An entity has no digit until its next update, and is judged as before until then.
A change of options that begins the digits also begins a new generation of them, since any older ones have missed updates.

## The other options

None of these was built, so there are no numbers.

| option | why it lost |
| --- | --- |
| One count in the fence and one beside the stamp | Every commit would wait for the same two rows. The fence would need a row that is no entity's, and departments read that table |
| A count for each connection | It still needs such rows. Two nodes could choose the same one, and a frozen node would then hold up other patients |
| The name of each transaction's last write, beside the stamp | The next transaction overwrites it, unless each first reads it back. It has the same shared rows |
| A digit only for updates with events | A later plain update would make it differ from the fence, and so park sound updates after every change of leader |

## The cost

Each transaction of such a database writes one more row for each of its entities, and reads its slot first. Only an entity without a copy, or an isolation above `READ COMMITTED`, takes [round trips of its own](ward-without-sharing.md). Other databases pay nothing.

## What it cannot see

The stamp's table may be put back together with the fence. Two tokens may share a digit, about once in a million losses.
