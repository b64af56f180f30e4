package io.fencepost.core.compare;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.OwnStatements;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queued part that a repair of one entity heads for, and what lies before that. Updates that
 * were given up count for neither, since they are on a list of their own.
 *
 * @param update empty if none with a part is queued that the search allows
 * @param isDecision whether that is an operator's decision, and so only sets the state
 * @param firstEvents the oldest update before it whose events the database can still take. No
 *     repair goes past that, since no later state stands for an event
 * @param confirmed the updates up to this token had left the queue when it was searched
 */
public record NextUpdate(
    Optional<QueueEntry> update,
    boolean isDecision,
    Passed before,
    Optional<QueueEntry> firstEvents,
    long confirmed) {
  public static final NextUpdate NONE =
      new NextUpdate(Optional.empty(), false, Passed.NONE, Optional.empty(), 0);

  /**
   * Looks for the oldest update above a token. A decision stands for all before it, so none is
   * taken that is older than a decision. Nothing else goes past a part whose update has events.
   *
   * @param delivered the database has had the updates up to this token
   * @param held the database's own token, below which it takes nothing
   * @param newest the token of an update that was committed before the search began
   */
  public record Search(String entity, long delivered, long held, long above, long newest) {}

  /**
   * That many consecutive queued updates, with tokens above {@code after} and up to {@code
   * through}.
   *
   * @param events how many of their events do not run
   * @param beginsBelowHeld whether the database has the token of the first, or a higher one
   * @param partly whether something of each arrives all the same
   * @param earlier the run before this one
   */
  public record Passed(
      long updates,
      long after,
      long through,
      long events,
      boolean beginsBelowHeld,
      boolean partly,
      @Nullable Passed earlier) {
    public static final Passed NONE = new Passed(0, 0, 0, 0, false, false, null);

    /** With a later update of the entity, whose events run. */
    public Passed and(QueueEntry entry) {
      return and(entry, /* belowHeld= */ false, /* arrivesPartly= */ !entry.events().isEmpty());
    }

    /** With one that the database can no longer take. */
    Passed andBelowHeld(QueueEntry entry) {
      return and(entry, /* belowHeld= */ true, /* arrivesPartly= */ false);
    }

    /** With one whose value becomes the state. Only a {@code write} can do more than that. */
    Passed andRestored(QueueEntry entry, Database database) {
      OwnStatements own = database.getJdbc().getStatements();
      boolean isAllDone =
          own.getWrite().strip().equals(own.getRestore().strip())
              || (entry.value().isEmpty() && !own.getDelete().isBlank());
      return isAllDone ? this : andPartly(entry);
    }

    Passed andPartly(QueueEntry entry) {
      return and(entry, /* belowHeld= */ false, /* arrivesPartly= */ true);
    }

    private Passed and(QueueEntry entry, boolean belowHeld, boolean arrivesPartly) {
      int unrun = belowHeld ? entry.events().size() : 0;
      return updates > 0
              && entry.previous() == through
              && (beginsBelowHeld || arrivesPartly == partly)
          ? new Passed(
              updates + 1, after, entry.token(), events + unrun, beginsBelowHeld, partly, earlier)
          : new Passed(1, entry.previous(), entry.token(), unrun, belowHeld, arrivesPartly, this);
    }

    /** This and the earlier runs, latest first. */
    public Stream<Passed> runs() {
      return Stream.iterate(this, run -> run.updates > 0, run -> requireNonNull(run.earlier));
    }
  }

  /** The first that the database is to get. */
  Optional<QueueEntry> oldest() {
    return firstEvents.or(() -> update);
  }

  /** The part that the oldest began from, if the queue still tells. Empty bytes stand for none. */
  Optional<ByteString> replacedPart() {
    boolean isNextPart = firstEvents.filter(it -> it.token() <= before.through()).isEmpty();
    return Stream.concat(firstEvents.stream(), update.filter(it -> isNextPart).stream())
        .flatMap(it -> Stream.ofNullable(it.first() ? ByteString.EMPTY : it.replaces()))
        .findFirst();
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
      bytes += found.get(i).firstEvents().map(QueueEntry::bytes).orElse(0);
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
