package io.fencepost.core.reign;

import com.google.common.primitives.Ints;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.core.state.Restored;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayList;
import java.util.List;

/** The tokens of a record's parts, without their values. A blank part counts as none. */
final class PartTokens {
  private final int[] databases;
  private final long[] tokens;
  private final boolean[] deleted;
  private final boolean[] onlyEvents;

  PartTokens(StoredRecord record) {
    List<StoredPart> parts = new ArrayList<>(record.getPartsList());
    parts.removeIf(RecordDraft::isBlank);
    databases = new int[parts.size()];
    tokens = new long[databases.length];
    deleted = new boolean[databases.length];
    onlyEvents = new boolean[databases.length];
    for (int i = 0; i < databases.length; i++) {
      onlyEvents[i] = !RecordDraft.isPart(parts.get(i));
      deleted[i] = parts.get(i).getValue().isEmpty();
      databases[i] = parts.get(i).getDatabase();
      tokens[i] = parts.get(i).getToken();
    }
  }

  boolean has(int database) {
    return Ints.contains(databases, database);
  }

  boolean hasCurrent(Database database) {
    int place = Ints.indexOf(databases, database.getId());
    return place >= 0 && !onlyEvents[place] && !Restored.mayBeAhead(database, tokens[place]);
  }

  boolean hasValue(int database) {
    return has(database) && !deleted[Ints.indexOf(databases, database)];
  }

  /** 0 if the database has no part. */
  long of(int database) {
    for (int i = 0; i < databases.length; i++) {
      if (databases[i] == database) {
        return tokens[i];
      }
    }
    return 0;
  }
}
