package io.fencepost.core.compare;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The queued update that a repair would write for one entity, and what that would go past. Updates
 * that were given up count for neither, since they are on a list of their own.
 *
 * @param update empty if none with a part is queued that the search allows
 * @param isDecision whether that is an operator's decision, and so only sets the state
 * @param carried earlier updates whose events must go with the write, since no later state stands
 *     for those
 */
public record NextUpdate(
    Optional<QueueEntry> update, boolean isDecision, Passed before, List<QueueEntry> carried) {
  public static final NextUpdate NONE =
      new NextUpdate(Optional.empty(), false, Passed.NONE, List.of());

  /**
   * Looks for the oldest update above a token. A decision stands for all before it, so none is
   * taken that is older than a decision. Nothing else goes past a part whose update has events.
   *
   * @param delivered the database has had the updates up to this token
   * @param held the database's own token, below which it takes nothing
   */
  public record Search(String entity, long delivered, long held, long above) {}

  /**
   * That many queued updates, with tokens above {@code after} and up to {@code through}.
   *
   * @param events how many of their events are not carried
   */
  public record Passed(long updates, long after, long through, long events) {
    public static final Passed NONE = new Passed(0, 0, 0, 0);

    /** With the entity's next update. */
    public Passed and(QueueEntry entry) {
      return new Passed(
          updates + 1, updates == 0 ? entry.previous() : after, entry.token(), events);
    }

    Passed andEventsOf(QueueEntry entry) {
      return new Passed(updates, after, through, events + entry.events().size());
    }
  }

  /**
   * For a row that is as the carried events should find it, so that no later part need go ahead of
   * them. The courier brings the rest.
   */
  public NextUpdate withEventsFirst() {
    return carried.isEmpty() || before.updates() > 0 || isDecision
        ? this
        : new NextUpdate(Optional.empty(), false, before, List.of(carried.get(0)));
  }

  /**
   * For a worker. It stops once the updates that it has found are large enough.
   *
   * @param line as it was before the backlog is read, so that no entry is missed between the two
   */
  static List<NextUpdate> findEach(
      ApplyQueue queue, List<QueueEntry> line, List<Search> searches, int mostBytes) {
    ListMultimap<String, QueueEntry> chains = Multimaps.index(line, QueueEntry::entity);
    List<NextUpdate> found = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < searches.size() && bytes < mostBytes; i++) {
      Search search = searches.get(i);
      found.add(find(queue, chains.get(search.entity()), search));
      bytes += found.get(i).update().map(QueueEntry::bytes).orElse(0);
      bytes += found.get(i).carried().stream().mapToLong(QueueEntry::eventBytes).sum();
    }
    return found;
  }

  private static NextUpdate find(ApplyQueue queue, List<QueueEntry> line, Search search) {
    ChainWalk walk = new ChainWalk(queue, line, search);
    queue.backlog().readChain(search.entity(), search.delivered(), walk);
    line.forEach(walk::test);
    return walk.result();
  }
}
