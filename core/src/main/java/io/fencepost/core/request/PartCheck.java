package io.fencepost.core.request;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Failures;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Update;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a part that its mapped columns are known not to keep. Once saved, it would hold up all of
 * its entity's later updates. It parses values, so it is not for a shard's thread.
 */
public final class PartCheck {
  public static final PartCheck NONE =
      new PartCheck(List.of(), (database, part) -> Optional.empty());

  private final Map<String, Database> mapped = new HashMap<>();
  private final BiFunction<Database, ByteString, Optional<String>> objections;

  public PartCheck(
      List<Database> databases, BiFunction<Database, ByteString, Optional<String>> objections) {
    this.objections = objections;
    databases.stream()
        .filter(it -> it.getJdbc().hasColumns())
        .forEach(it -> mapped.put(it.getName(), it));
  }

  /** An earlier copy may have been saved, before the columns were known. */
  public @Nullable Failure flawOf(Commit commit) {
    for (Update update : commit.getUpdatesList()) {
      for (Part part : update.getPartsList()) {
        Optional<String> why = objectionTo(part.getDatabase(), part.getValue());
        if (why.isPresent()) {
          return Failures.ofThisCopy(Code.INVALID, why.get());
        }
      }
    }
    return null;
  }

  public Optional<String> objectionTo(String name, ByteString part) {
    Database database = mapped.get(name);
    return database == null
        ? Optional.empty()
        : objections
            .apply(database, Json.orDeletion(part))
            .map(why -> "'%s' cannot keep its part, so nothing was saved. %s".formatted(name, why));
  }
}
