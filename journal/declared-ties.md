# Declare, and do not guess

## The problem

Whether a database was ordered rested on a [search through the department's SQL](order-unless-shown.md): its statements, triggers, views and procedures, read by patterns.
Over twenty bugs came from it, and testers found a new one in every round: a table named `settlements`, a comma, a parameter passed by name. Each parked a valid history, or applied it in the wrong order.
It also erred the other way. A procedure that kept the key in a local variable was ordered by its primary key, and `independent_entities` could not lift that.

## What was chosen

`KeySearch` reads only the catalogue. It sorts the keys of the tables that Fencepost itself writes, and follows their cascades. It *lists* the code that an update runs, and reads none.
Any code ties every update, unless the options declare it. This had to wait for [lanes](lanes.md), without which a declared ward would still have had one connection.

| option | why not |
| --- | --- |
| Keep the search as a safety net under a declaration | All its code stays, and a declaration can again be overruled by a misreading |
| Find the tables that code may write by their names alone | Nothing then tells which column has the entity's key, so each primary key would tie |
| Order a declared database once a key behind its code refuses an update | The damage is done by then, and one true conflict would cost the lanes for good |

They were weighed by argument, and have no figures.

## The upgrade

Up to format 8, `independent_entities` answered the search's doubts, and the keys that it found still counted. So a procedure that writes a unique bed was ordered although it was declared, and its operator had vouched for less than the option now means.
The option has a new field number. The stored one is `earlier_independent_entities`, which lifts nothing, and `database check` asks for the word anew. Such a database is slower until then, and never wrong. The case UP6 shows it.

## What else the search did

- **Deferrable keys.** It deferred those of all tables that code writes, except under a handler, which [must hear of a key at once](bugs/deferred-key-passes-its-handler.md). Now no key is deferred where code runs, until it has refused an update unhandled.
  The refusal names the table, and that table's keys are deferred for the refused updates that are then tried together. A swap behind code so costs some halving, and still passes.
- **The tables that a transaction may write.** The [backstop](order-unless-shown.md#the-backstop) stays. Without code, an unexpected table orders the database. Under a declaration, the first write to each table costs one rollback and a new look at the catalogue, since it may be a new partition with keys of its own.

## What it costs

An undeclared audit trigger now means one connection. It also loses the [sieve](../targets/src/main/java/io/fencepost/targets/jdbc/delivery/Sieve.java): 300 rejected events took 2,500 to 5,000 round trips in place of under 1,200.
Nothing checks a declaration, and the keys behind code are no longer seen.

## What went wrong

The first version lost its lanes in each new connection pool's first batch. The backstop met the audit table, the ties were renewed, and a lane stops when they differ. Lanes now compare only what ties.
