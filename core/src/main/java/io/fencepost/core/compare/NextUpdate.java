package io.fencepost.core.compare;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The queued update that a repair would write for one entity, and what that would go past. Updates
 * that were given up count for neither, since they are on a list of their own.
 *
 * @param update empty if none is queued that the search allows
 * @param isDecision whether that is an operator's decision, and so only sets the state
 */
public record NextUpdate(Optional<QueueEntry> update, boolean isDecision, Passed before) {
  public static final NextUpdate NONE = new NextUpdate(Optional.empty(), false, Passed.NONE);

  /**
   * Looks for the oldest update above a token. A decision stands for all before it, so none is
   * taken that is older than a decision.
   *
   * @param delivered the database has had the updates up to this token
   */
  public record Search(String entity, long delivered, long above) {}

  /** That many queued updates, with tokens above {@code after} and up to {@code through}. */
  public record Passed(long updates, long after, long through) {
    public static final Passed NONE = new Passed(0, 0, 0);

    /** With the entity's next update. */
    public Passed and(QueueEntry entry) {
      return new Passed(updates + 1, updates == 0 ? entry.previous() : after, entry.token());
    }
  }

  /** Goes along one entity's chain, for as long as it has not found the update. */
  private static final class Walk implements Predicate<QueueEntry> {
    final ApplyQueue queue;
    final List<Long> decisions;
    final long least;
    long reached;
    Passed before = Passed.NONE;
    @Nullable QueueEntry found;

    Walk(ApplyQueue queue, List<QueueEntry> line, Search search) {
      this.queue = queue;
      reached = search.delivered();
      decisions = queue.repairNotes().decisions(search.entity(), reached);
      least =
          decisions.stream()
              .filter(
                  token ->
                      line.stream().anyMatch(entry -> entry.token() == token)
                          || queue.backlog().entry(search.entity(), token) != null)
              .reduce(search.above() + 1, Math::max);
    }

    /** An entry that was shelved meanwhile comes twice. */
    @Override
    public boolean test(QueueEntry entry) {
      if (found == null
          && entry.token() > reached
          && !queue.givenUp().contains(entry.entity(), entry.token())) {
        reached = entry.token();
        if (entry.token() >= least) {
          found = entry;
        } else if (!decisions.contains(entry.token())) {
          before = before.and(entry);
        }
      }
      return found == null;
    }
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
    }
    return found;
  }

  private static NextUpdate find(ApplyQueue queue, List<QueueEntry> line, Search search) {
    Walk walk = new Walk(queue, line, search);
    queue.backlog().readChain(search.entity(), search.delivered(), walk);
    line.forEach(walk::test);
    Optional<QueueEntry> update = Optional.ofNullable(walk.found);
    boolean isDecision = update.filter(it -> walk.decisions.contains(it.token())).isPresent();
    return new NextUpdate(update, isDecision, walk.before);
  }
}
