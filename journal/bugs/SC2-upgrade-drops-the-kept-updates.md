# SC2. The upgrade from format 9 dropped all kept updates

**How it showed.** A database lacked ten charges that 78a614a5 listed as kept. After the upgrade, status showed the old window, and the rewind sent nothing.

**Who found it.** An independent check of the operator's tools, and a reading of what had changed in format 9.

**Cause.** Pointing into the log had changed the layout of a block while format 9 was taken for unreleased. An old file then looked torn from its first byte.

**Fix.** `EarlierBlocks` reads the old layout in place. Each head's checksum tells the two apart. Converting at the start was not chosen, since the files may fill 30% of a disk and expire within minutes.

**What failed.** The first test could have passed without the fix, because a start keeps anew whatever it replays. It now waits for a snapshot.

**Test.** `UpgradeFromFormat9Test`, and the case SC2.
