# X1. One patch of 274 bytes stopped every replica, and its shard was lost

**How it showed.** A patch with an unknown protobuf field, nested 97 deep, was committed. Every replica then called its disk damaged, and set the shard aside at its next start.
`Admin.Control`, `Import.Adopt`, `Placement.Change` and `Admin.Share` also stored messages as they came. By a path, a patch could make a field name that no later patch could parse.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Protobuf keeps unknown fields, so they were copied into a log entry, where they passed its limit of 100 levels. A failure to parse was taken for damage, although the entry had passed its checksum.

**Fix.** `Messages` and `GrpcMessages` drop unknown fields from every frame, every gRPC request and every answer of a peer. An operator's order that has one is refused, since a part of it would be ignored.
No stored type contains itself, so whatever is built from known fields can be parsed, and a leader need not parse each entry before it proposes it. A patch's result is checked as a commit's value is.
An entry that passes its checksum and does not parse now only stops the node.

What earlier versions stored is read with a deeper limit, and without its unknown fields. `Pardon` takes back a replica that such a version marked or set aside, if its log is sound and holds such an entry,
and if nothing has been stored in its place. The marker `DAMAGED` now has a line of text, which tells it from an earlier version's.

It costs one more pass over each part that a patch makes, and over each message above 128 KiB; neither was measured. A node no longer carries a newer node's fields in its charter, which is safe because `Formats` allows none there until every member reads it.

**Test.** `UnknownFieldsTest`, `PardonTest`, `PartPatcherTest.noPathMakesANameThatCouldNotBeReadAgain`, and `StoppedByEarlierVersionTest.anEntryThatItCouldNotReadCostsNoRecord`, in which commit cffc0f2 makes the folders. `lab/cases/run X1` says `gone`.

An independent check saw `UnknownFieldsTest` and `PartPatcherTest` fail without the fix, and read `Pardon` against the restart guard. It found two gaps:
[the replication port kept unknown fields](N160-padded-frame-on-the-replication-port.md), and [an outdated copy could be taken back](N162-outdated-copy-taken-back.md).
