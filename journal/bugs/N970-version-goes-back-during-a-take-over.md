# N970. An entity's version goes back while a new cluster takes over its databases (open)

**How it showed.** The plan `takeover` of the promise check, with seed 3451 at `cb270077`, broke P7 and P89 for two entities. One went from version 266 to 106.
Each was patched, with `allow_unknown_parts`, in the seconds after the first of four databases had been taken over. No update was lost, and each database's own tokens rose.

**Cause.** This is read from the record. A new cluster raises an entity's tokens above those of the rows that it has adopted.
A caller that allows unknown parts goes ahead before the other rows are adopted, and one of those may hold the entity's highest token.

**The case** needs no race. It takes over one of two databases, and patches that one. The version went from 51 to 3 in each of three runs, and also at `46392a70`, so events and waiting did not bring it.
With both databases taken over and the second imported first, the version rose.

**Still open.** No fix has been tried. The cluster could refuse writes until it knows the highest token of every fence that was another's, and leap past it. A database that is down would then hold up the others, against P68.
