package io.fencepost.core.marks;

import io.fencepost.core.port.Marks;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import java.util.List;
import java.util.Optional;

/**
 * The mark that a leader leaves when its node stops. It covers all that the leader acknowledged,
 * for which the next beat would come too late.
 *
 * @param databases those that are not paused
 */
public record LastMark(ShardMark mark, ShardState state, List<Database> databases) {
  /** The state's last reign is this replica's own and has ended, and nothing more is replayed. */
  public static Optional<LastMark> of(ShardState state, Marks port) {
    List<Database> databases =
        state.queues().all().stream()
            .filter(it -> !it.isPaused())
            .map(ApplyQueue::database)
            .toList();
    return Markers.markOf(state, state.term(), port)
        .filter(mark -> state.lineage().lossShownBy().isEmpty())
        .map(mark -> new LastMark(mark, state, databases));
  }

  /**
   * Empty if the database has it already, or has a mark of a successor or of a lost past. So it is
   * if its mark shows a restore, which the next leader must see.
   */
  public Optional<MarkChange> changeOf(Database database, List<ShardMark> held) {
    ShardMark next = mark.toBuilder().setDatabase(database.getId()).build();
    Optional<ShardMark> seen =
        held.stream().filter(it -> it.getShard() == next.getShard()).findAny();
    if (seen.filter(it -> it.equals(next) || !state.lineage().accounts(it)).isPresent()
        || AdoptionWatch.hasLost(
            state.queues().withId(database.getId()).witnesses().adoption(), next, held)) {
      return Optional.empty();
    }
    MarkChange.Builder change = MarkChange.newBuilder().setNext(next);
    seen.ifPresent(change::setSeen);
    return Optional.of(change.build());
  }
}
