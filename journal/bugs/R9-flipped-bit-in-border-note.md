# R9. One flipped bit in a border note deleted keys on all replicas

**How it showed.** Every override leaves `shards/border-N` files. With one bit flipped in one, that node logged a split that founds nothing, and 13 of 40 entities were gone from all three nodes.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The notes had no checksum, and were heeded whatever they said.

**Fix.** A note ends in a CRC-32C, written as one more protobuf field, so that an earlier version still reads it. A note without a good checksum, such as one of an earlier version,
counts only once a charter has that very shard beginning at that very hash. The format of the notes changes. It costs nothing else.

**Test.** `BordersTest` flips every bit of a new and of an old note. Mutant: `border-believed-unproven`. Case: `lab/cases/run R9`.
