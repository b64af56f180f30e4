# N781. An import kept its place over a restore

**How it showed.** A table lost ten rows by accident while it was being imported. The operator paused the database, restored it, resumed it and ran `import` again, all as the guide says.
The second run went on where the first had stopped, and ended with "every row is adopted". The ten patients read as never written, and no alarm was raised.

**Who found it.** Found by an independent tester of the operator's tools, on real processes.

**Cause.** Since N641 a pause stops the run that meets it, but it left the bookmark. A run that sent nothing during the pause did not even stop.

**Fix.** With the end of an importing database's pause, each leader logs a bookmark that fits no description of the database, so the next run begins at the first key.
That bookmark has a mark among its `leaps`, which a run learns as it begins and sends with each page. A run that lacks it is refused, and says to run the command again.
No format changed: an earlier replica replays the same bookmark, and an earlier command passes the mark on. A leader of an earlier version does not log one.

It costs time: after a pause, an import lists all the keys again. Rows that are adopted already are not read again.

**Test.** `ImportTest.afterAPauseAnImportBeginsAtTheStartAndNoEarlierRunGoesOn`, the mutants `bookmark-outlasts-a-pause` and `import-sleeps-through-a-pause`, and the case N781.
