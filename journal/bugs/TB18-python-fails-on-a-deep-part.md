# TB18. Python failed on a deep part

**How it showed.** A part that was nested 990 deep made reads fail with `NO_QUORUM`.

**Who found it.** An independent check of the connectors.

**Cause.** Python's limit on recursion is below what the nodes take, and the error passed for a lost answer.

**Fix.** The client raises that limit to 4,000, if it is lower. A parser of our own would have been more code than the client.

**Cost.** The limit holds for the whole process.

**Test.** `test_the_deepest_json_that_the_nodes_take_is_read_and_written`, and the case TB18.
