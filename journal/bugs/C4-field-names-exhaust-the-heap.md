# C4. Field names stayed in the heap for good

**How it showed.** Eleven refused commits with long field names stopped a node with 512 MiB.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A Jackson factory remembers thousands of field names, whatever their length.

**Fix.** `JsonParsers` replaces its factory after each MiB of input. It makes the parsers for requests, parts and mapped columns. Turning the table off would have changed the parser, and lost the byte offsets that a request's body is cut by. It costs learning the usual names again after each MiB.

**Test.** `FieldNamesTest`. `lab/cases/run C4` says `gone`.

An independent check saw the test fail without the fix, and found no fault by reading.
