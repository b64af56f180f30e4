# X11. The README's command ran what another local user had planted

**How it showed.** Another user made `/tmp/fencepost` first. `cluster up` then started a JVM as root, with that user's arguments.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Nothing asked who had written a cluster's folder.

**Fix.** Every command that opens a cluster's folder refuses it if the folder, `cluster.json`, `logs`, `config` or a file in that is another user's, or can be written by others. So it does if the way to it leads through
another user's folder or link in a place like `/tmp`. A group with the owner's own name may write. `cluster up` makes a new folder with mode 700 before it looks.
It costs the use of `--dir` on another user's cluster, also for root. A folder above it that all can write and that is not sticky still lets someone swap it after the look.

**Test.** `OwnFolderTest`. The case `X11-planted-cluster-folder-runs-code` says `gone`: nothing of the other user's was run.

An independent check saw the test fail without the fix. It found that in an empty folder of mode 755, a lax umask let `cluster up` write files that others could change, and that every later command then refused. `cluster up` now closes an empty folder first (`anEmptyOneThatWasMadeByHandStillOpensAfterALaxUmask`). With that, `cluster up` and `down` worked for the user `nobody` under umask 000.

A second check read that change, and found no fault.
