package io.fencepost.harness.sim;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the events of a database have done on the branch of its history that serves now. That goes
 * back with a fail-over or a restore, and stays if only the fence goes back.
 */
final class ServerHistory {
  /** A standby or a backup. */
  record Copy(Map<String, Long> tokens, ImmutableListMultimap<String, Long> effects) {}

  private final ListMultimap<String, Long> effects = ArrayListMultimap.create();

  /** 0 if the server cannot prove a fail-over. */
  private int timeline;

  Optional<ServerEpoch> epoch() {
    return timeline == 0
        ? Optional.empty()
        : Optional.of(ServerEpoch.newBuilder().setTimeline(timeline).build());
  }

  void beginTimeline() {
    timeline++;
  }

  /** The tokens of the updates whose events have run, in that order. */
  List<Long> effectsOn(String entity) {
    return List.copyOf(effects.get(entity));
  }

  void applied(Write write) {
    if (write.getEventsCount() > 0) {
      effects.put(write.getEntity(), write.getToken());
    }
  }

  /** Whether it may have run before, and the fence can no longer tell. */
  boolean leavesUndecided(Write write) {
    boolean mayBeRepeat =
        write.getMayBeRepeat() || effects.containsEntry(write.getEntity(), write.getToken());
    return write.getEventsCount() > 0
        && write.getFenceWentBack()
        && mayBeRepeat
        && !write.getMayRunAgain();
  }

  Copy copyWith(Map<String, Long> tokens) {
    return new Copy(tokens, ImmutableListMultimap.copyOf(effects));
  }

  void goBackTo(Copy copy) {
    effects.clear();
    effects.putAll(copy.effects());
  }
}
