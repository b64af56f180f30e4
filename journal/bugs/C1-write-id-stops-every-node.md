# C1. Two patches with one write id stopped a leader

**How it showed.** One of the two ids had an unknown protobuf field. The leader stopped with "Replay refused this leader's own intent".

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The leader compared whole messages, and replay compared three numbers.

**Fix.** The leader already compared the ids without unknown fields. Those are now also [dropped as they arrive](X1-one-patch-destroys-a-shard.md), at no further cost.

**Test.** `HarmlessRequestsTest`, with the mutant `write-id-with-unknown-fields`, and `UnknownFieldsTest.aFrameLosesThem`. `lab/cases/run C1` says `gone`.
