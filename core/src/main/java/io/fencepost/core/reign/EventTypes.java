package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which events a reign takes. A refusal speaks for one copy, and uses up no token or key. */
final class EventTypes {

  private EventTypes() {}

  static @Nullable Failure refusalOf(List<Event> events, Context reign) {
    for (Event event : events) {
      ApplyQueue queue = reign.state().queues().open(event.getDatabase());
      if (queue == null) {
        return Failures.unknownDatabase(event.getDatabase());
      } else if (!takes(queue.database(), event.getType())) {
        return Failures.ofThisCopy(
            Code.INVALID,
            "'%s' has no statement for events of the type '%s'. An operator adds one to \"events\" in its options."
                .formatted(event.getDatabase(), event.getType()));
      }
    }
    return null;
  }

  private static boolean takes(Database database, String type) {
    return !database.getAddress().startsWith("jdbc:") || database.getJdbc().containsEvents(type);
  }
}
