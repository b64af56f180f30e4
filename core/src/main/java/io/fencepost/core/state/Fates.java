package io.fencepost.core.state;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.Empty;
import io.fencepost.core.port.Storage;
import io.fencepost.protocol.ChainLink;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.RepairTrace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What became of the updates that have left one database's queue. Each run of updates that did not
 * arrive is kept for as long as the database is, whether or not an operator has accepted it.
 *
 * <p>A caller names a version, which may be that of an update for another database. It then stands
 * for the last update of this one's before it. So the links of the chain at both ends of a run are
 * kept too. A run at the end of its chain is a <i>loose end</i> until the next update is queued.
 *
 * <p>A link is true whoever noted it, and without one an answer is only less certain. So links need
 * no format, and a replica that lacks some is still right.
 */
public final class Fates {
  public enum Fate {
    /** The database took it. Only the database can say whether it still has it. */
    CONFIRMED,
    GIVEN_UP,
    LOST,
    UNKNOWN
  }

  /** An update whose token is known to lie within these, both included. 0 stands for no update. */
  public record Span(long least, long most) {
    public static Span exactly(long token) {
      return new Span(token, token);
    }

    /** The last update at or before a version, in a chain that ends with that token. */
    public static Span of(long version, long latest) {
      return new Span(0, version).endingAt(latest);
    }

    /** Given that no token above that one comes into question. */
    public Span endingAt(long token) {
      return token <= most ? exactly(token) : this;
    }

    private Span knowing(long token) {
      return least < token && token <= most ? new Span(token, most) : this;
    }

    private Span knowing(ChainLink link) {
      return most < link.getToken() ? endingAt(link.getPrevious()) : knowing(link.getToken());
    }

    private boolean isWithin(Loss run) {
      return run.getAfter() < least && most <= run.getThrough();
    }

    private boolean overlaps(Loss run) {
      long first = run.getUpdates() == 1 ? run.getThrough() : run.getAfter() + 1;
      return first <= most && least <= run.getThrough();
    }
  }

  private final MemoryQueue line;
  private final Backlog backlog;
  private final GivenUp givenUp;
  private final RepairNotes repairNotes;
  private final Notes<Loss> listed;
  private final Notes<Loss> accepted;
  private final Notes<ChainLink> links;
  private final Notes<Empty> looseEnds;
  private boolean hasLinks;

  /** Null until it is needed. It only spares replay a read for each update. */
  private @Nullable Boolean mayHaveLooseEnds;

  /** The queue must have its other parts already. */
  Fates(Storage storage, ApplyQueue queue, boolean hasLinks) {
    int database = queue.database().getId();
    this.hasLinks = hasLinks;
    line = queue.line();
    backlog = queue.backlog();
    givenUp = queue.givenUp();
    repairNotes = queue.repairNotes();
    listed = repairNotes.listedLosses();
    accepted = new Notes<>(storage, database, Notes.Kind.ACCEPTED_LOSSES, Loss.parser());
    links = new Notes<>(storage, database, Notes.Kind.LINKS, ChainLink.parser());
    looseEnds = new Notes<>(storage, database, Notes.Kind.LOOSE_ENDS, Empty.parser());
  }

  /** Of an update that is no longer queued. */
  public Fate of(String entity, Span update) {
    List<Loss> runs = runsOf(entity);
    return among(runs, runs.isEmpty() ? update : narrowed(update, runs, links.of(entity)));
  }

  /** Whether any of its updates was ever given up or noted as lost. Workers may ask. */
  public boolean hasRunsOf(String entity) {
    return !runsOf(entity).isEmpty();
  }

  /** As far as those runs tell. */
  public static Fate among(List<Loss> runs, Span span) {
    for (Loss run : runs) {
      if (span.isWithin(run) && !run.getUnsure() && !run.getPartly()) {
        return run.getCause() == Loss.Cause.GIVEN_UP ? Fate.GIVEN_UP : Fate.LOST;
      }
    }
    return runs.stream().anyMatch(span::overlaps) ? Fate.UNKNOWN : Fate.CONFIRMED;
  }

  /** Those of the runs that a database has told of which this log lacks, as losses to be logged. */
  public List<Loss> unnoted(String entity, List<RepairTrace.Run> told) {
    if (told.isEmpty()) {
      return List.of();
    }
    List<Loss> noted = runsOf(entity);
    return told.stream()
        .filter(run -> noted.stream().noneMatch(it -> covers(it, run)))
        .map(run -> asLoss(entity, run))
        .toList();
  }

  private static Loss asLoss(String entity, RepairTrace.Run run) {
    return Loss.newBuilder()
        .setEntity(entity)
        .setCause(run.getPassedOver() ? Loss.Cause.PASSED_OVER : Loss.Cause.WENT_BACK)
        .setAfter(run.getAfter())
        .setThrough(run.getThrough())
        .setPartly(run.getPartly())
        .setUnsure(run.getUnsure())
        .build();
  }

  /** The log that has the repair which passed over a run knows more of it than the database. */
  private static boolean covers(Loss noted, RepairTrace.Run run) {
    if (run.getPassedOver() && noted.getCause() == Loss.Cause.PASSED_OVER) {
      return noted.getThrough() == run.getThrough() && (!noted.getUnsure() || run.getUnsure());
    }
    return (!noted.getUnsure() || run.getUnsure())
        && new Span(run.getAfter() + 1, run.getThrough()).isWithin(noted);
  }

  /**
   * Whether that very update is known not to have arrived. It goes by no link, and by no run across
   * a leap, since the log may have lost updates between their ends.
   */
  public boolean isNotedAsMissing(String entity, long token) {
    return runsOf(entity).stream()
        .filter(run -> Span.exactly(token).isWithin(run) && !run.getUnsure())
        .anyMatch(run -> !Restored.leapLiesBetween(token, run.getThrough()));
  }

  /** Whether a repair may have given the database that update's token without its value. */
  public boolean mayBePassedOver(String entity, long token) {
    return runsOf(entity).stream()
        .anyMatch(
            run -> run.getCause() == Loss.Cause.PASSED_OVER && Span.exactly(token).isWithin(run));
  }

  private List<Loss> runsOf(String entity) {
    List<Loss> runs = listed.of(entity);
    runs.addAll(accepted.of(entity));
    runs.removeIf(run -> run.getCause() == Loss.Cause.GIVEN_UP);
    // They come first, since a database that goes back past one has not lost it.
    runs.addAll(0, givenUp.of(entity).stream().map(GivenUp::asLoss).toList());
    return runs;
  }

  boolean hasLinks() {
    return hasLinks;
  }

  /** The entry is about to be queued. */
  void queueing(QueueEntry entry) {
    if (!hasLinks) {
      linkEarlierRuns();
    }
    if (mayHaveLooseEnds == null) {
      mayHaveLooseEnds = !looseEnds.isEmpty();
    }
    if (mayHaveLooseEnds && looseEnds.find(Notes.Place.of(entry.entity())).isPresent()) {
      looseEnds.delete(Notes.Place.of(entry.entity()));
      keepLinkOf(entry);
    }
  }

  void list(List<Loss> losses) {
    if (losses.isEmpty()) {
      return;
    }
    Linker linker = new Linker();
    for (Loss loss : losses) {
      if (loss.getCause() == Loss.Cause.WENT_BACK) {
        doubtRunsAround(loss.getEntity(), loss.getAfter());
      }
      listed.put(RepairNotes.placeOf(loss), loss);
      linker.link(loss);
    }
  }

  void replay(QueueControl control) {
    list(control.getLossesList());
    for (Loss loss : control.getAcceptedLossesList()) {
      Notes.Place place = RepairNotes.placeOf(loss);
      // The operator's copy may be from before it was settled or withdrawn.
      listed.find(place).ifPresent(it -> accepted.put(place, it));
      listed.delete(place);
    }
    for (Loss loss : control.getWithdrawnLossesList()) {
      listed.delete(RepairNotes.placeOf(loss));
      accepted.delete(RepairNotes.placeOf(loss));
    }
    control.getForgottenLossesList().forEach(loss -> listed.delete(RepairNotes.placeOf(loss)));
  }

  /** A database that is found with a token which it had lost has got a newer backup. */
  private void doubtRunsAround(String entity, long held) {
    for (Notes<Loss> notes : List.of(listed, accepted)) {
      for (Loss run : notes.of(entity)) {
        if (run.getCause() == Loss.Cause.WENT_BACK
            && run.getAfter() < held
            && held < run.getThrough()) {
          notes.put(RepairNotes.placeOf(run), run.toBuilder().setUnsure(true).build());
        }
      }
    }
  }

  void giveUp(GiveUp giveUp) {
    givenUp.add(giveUp);
    Loss loss = GivenUp.asLoss(giveUp);
    if (giveUp.getNotesLoss()) {
      listed.put(RepairNotes.placeOf(loss), loss);
    }
    new Linker().link(loss);
  }

  /** The database has its token already. */
  void gaveUpEarlier(GiveUp giveUp) {
    giveUp(giveUp);
    givenUp.trimmed(giveUp.getEntity(), giveUp.getToken());
  }

  /** Its data may have arrived all the same. */
  void doubt(GiveUp giveUp) {
    givenUp
        .doubt(giveUp.getEntity(), giveUp.getToken())
        .map(GivenUp::asLoss)
        .filter(loss -> listed.find(RepairNotes.placeOf(loss)).isPresent())
        .ifPresent(loss -> listed.put(RepairNotes.placeOf(loss), loss));
  }

  void keepOnly(HashRange range) {
    List.of(accepted, links, looseEnds).forEach(notes -> notes.keepOnly(range));
  }

  private static Span narrowed(Span update, List<Loss> runs, List<ChainLink> links) {
    Span span = update;
    for (Loss run : runs) {
      span = span.knowing(run.getThrough());
    }
    for (ChainLink link : links) {
      span = span.knowing(link);
    }
    return span;
  }

  /**
   * Up to format 7, runs were noted without links. The chain may have gone on since, so the
   * versions between such a run and the link that it gets now have an unknown fate.
   */
  private void linkEarlierRuns() {
    Linker linker = new Linker();
    repairNotes.allLosses().forEach(linker::link);
    givenUp.all().forEach(it -> linker.link(GivenUp.asLoss(it)));
    hasLinks = true;
  }

  private void keepLinkOf(QueueEntry entry) {
    links.put(
        Notes.Place.of(entry.entity(), entry.token()),
        ChainLink.newBuilder().setPrevious(entry.previous()).setToken(entry.token()).build());
  }

  /** For runs that are noted together, so that the line is gone through only once. */
  private final class Linker {
    private final Supplier<ListMultimap<String, QueueEntry>> chains =
        Suppliers.memoize(() -> Multimaps.index(line.between(0, line.end()), QueueEntry::entity));

    void link(Loss run) {
      firstQueuedAbove(run.getEntity(), run.getAfter()).ifPresent(Fates.this::keepLinkOf);
      Optional<QueueEntry> next = firstQueuedAbove(run.getEntity(), run.getThrough());
      if (next.isPresent()) {
        keepLinkOf(next.get());
      } else {
        looseEnds.put(Notes.Place.of(run.getEntity()), Empty.getDefaultInstance());
        mayHaveLooseEnds = true;
      }
    }

    private Optional<QueueEntry> firstQueuedAbove(String entity, long token) {
      List<QueueEntry> queued = new ArrayList<>();
      backlog.readChain(entity, token, shelved -> !queued.add(shelved));
      queued.addAll(chains.get().get(entity));
      return queued.stream().filter(it -> it.token() > token).findFirst();
    }
  }
}
