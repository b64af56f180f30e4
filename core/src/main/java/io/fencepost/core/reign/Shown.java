package io.fencepost.core.reign;

import io.fencepost.core.request.Call;
import io.fencepost.core.rights.PartFilter;
import io.fencepost.core.rights.RightsTable;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.util.List;
import java.util.Map;

/**
 * A record that is ready to be sent, with what a grant keeps of it. A worker makes it where it can,
 * so that the shard's thread need not touch the parts at all.
 *
 * @param record as callers see it: by database name, and without deleted parts
 * @param wireBytes the record's size, which protobuf remembers once it has been asked
 * @param valueBytes the sum of the parts
 * @param importing the databases whose rows it went ahead without
 */
record Shown(
    EntityRecord record,
    int wireBytes,
    long valueBytes,
    PartTokens tokens,
    List<String> importing) {
  /** The names are the reign's. A record with any other part was read too late to be sent. */
  static Shown of(
      Call call, StoredRecord stored, Map<Integer, String> databaseNames, RightsTable rights) {
    PartTokens tokens = new PartTokens(stored);
    List<String> unknown = call.unknownParts(tokens::hasCurrent);
    PartFilter filter = rights.filterFor(call.request());
    EntityRecord.Builder shown = EntityRecord.newBuilder().setVersion(stored.getVersion());
    for (StoredPart part : stored.getPartsList()) {
      String database = databaseNames.get(part.getDatabase());
      if (database != null
          && !part.getValue().isEmpty()
          && !unknown.contains(database)
          && filter.shows(database)) {
        shown.addParts(Part.newBuilder().setDatabase(database).setValue(part.getValue()));
      }
    }
    unknown.forEach(shown::addUnknownParts);
    filter.noteOmissions(shown);
    EntityRecord record = shown.build();
    return new Shown(
        record,
        record.getSerializedSize(),
        RecordDraft.bytesOf(stored.getPartsList()),
        tokens,
        unknown);
  }
}
