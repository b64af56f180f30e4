package io.fencepost.core.reign;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.core.request.Chronicle;
import io.fencepost.core.request.StepEvents;
import io.fencepost.core.state.ApplyQueues;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.Update;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns one commit's updates into steps, each of which follows on from those before it. */
final class CommitSteps {
  private final Grant grant;
  private final ApplyQueues queues;
  private final Chronicle chronicle;
  private final Map<Integer, Long> written = new HashMap<>();
  private final Map<Integer, Boolean> hasValue = new HashMap<>();

  CommitSteps(Grant grant, ApplyQueues queues, Chronicle chronicle) {
    this.chronicle = chronicle;
    this.grant = grant;
    this.queues = queues;
  }

  /** All the databases that it names are listed. */
  List<Step> of(Commit commit) {
    List<Step> steps = new ArrayList<>(commit.getUpdatesCount());
    for (Update update : commit.getUpdatesList()) {
      long token = grant.token + steps.size();
      Step.Builder step = Step.newBuilder().setToken(token);
      for (Part part : update.getPartsList()) {
        int database = idOf(part.getDatabase());
        ByteString value = Json.orDeletion(part.getValue());
        step.addParts(link(database, token).setValue(value));
        hasValue.put(database, !value.isEmpty());
      }
      for (Event event : update.getEventsList()) {
        int database = idOf(event.getDatabase());
        StepEvents.add(step, database, event, () -> link(database, token));
      }
      chronicle.addTo(step, database -> link(database, token));
      steps.add(step.build());
    }
    return steps;
  }

  private StepPart.Builder link(int database, long token) {
    Long previous = written.put(database, token);
    Boolean hadValue = hasValue.get(database);
    return StepPart.newBuilder()
        .setDatabase(database)
        .setPrevious(previous == null ? grant.baseTokens.of(database) : previous)
        .setFirst(!(hadValue == null ? grant.baseTokens.hasValue(database) : hadValue));
  }

  private int idOf(String database) {
    return requireNonNull(queues.named(database)).database().getId();
  }
}
