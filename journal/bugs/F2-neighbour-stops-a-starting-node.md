# F2, PR2. One start could end another's, if they shared the temporary folder

**How it showed.** A sound node exited with 1 as it started, and blamed its temporary folder, while a process in another container started. It also failed tests at random.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Each start deleted the unpacked copies of RocksDB of every process that it could not see, and from another PID namespace that includes live ones.
The victim then failed to load its copy, or to delete it.

**Fix.** A copy is a leftover only once it is an hour old, and no failure to clean up can fail a start. The folder's name no longer holds a process id, so an older version leaves it alone too.
The cost is that the copy of a process that is killed while it unpacks stays until a start an hour or more later.
An independent check found by reading that a process whose clock is an hour ahead, as torture makes it, still deleted live copies (N130). The age is now taken by the file system's clock alone.

**Test.** `RocksLibraryTest`, and the cases F2 and PR2.
