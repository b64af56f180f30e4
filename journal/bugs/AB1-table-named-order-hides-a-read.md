# AB1. A name that looked like a keyword hid a read

**How it showed.** After a pause, up to 27 of 30 charges were called applied and were missing. Their statement read a table `"order"` that other entities wrote. A column `k.group` or an `EXCEPT` did the same.

**Who found it.** An independent check of the connectors.

**Cause.** The search dropped a name's quotes and then took it for a keyword. It passed over a source that it could not read, and gave a table whichever `WHERE` came next.

**Fix.** Every name in quotes or after a dot gets a prefix that no keyword has, so there is no list of keywords to keep. Only reserved words end a list of sources. A source that cannot be read is a doubt, and so is a view whose query is hidden. A condition counts only in the form `FROM table [alias] WHERE`.

**What is left.** A source that the catalogue does not show is taken for a `WITH` query, a transition table or a variable. On MariaDB it could be a view that only a trigger's definer may see.

**Cost.** A query of a written table with an index hint, or with a name of three parts, now orders its database.

**Test.** The case AB1. The search has since been [deleted](../declared-ties.md), and `OrderNeededTest` shows that all code ties unless it is declared.
