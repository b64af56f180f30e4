package io.fencepost.core.state;

import static java.util.Objects.requireNonNull;

import io.fencepost.core.port.Storage;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.RepairTrace;
import io.fencepost.protocol.Resumption;
import io.fencepost.protocol.Resumption.Manner;
import io.fencepost.protocol.Write;
import java.util.Optional;

/**
 * How the chains of one database go on after a repair. A repair delivers no queued update. It sets
 * a state and leaves such a note, by which the courier's next writes of that entity are made. See
 * journal/repairs-through-the-courier.md.
 */
public final class Resumptions {
  private final ApplyQueue queue;
  private final Notes<Resumption> notes;

  /** No note concerns a later update, so nothing is read for those. */
  private volatile long through;

  Resumptions(Storage storage, ApplyQueue queue, QueueImage image) {
    this.queue = queue;
    notes =
        new Notes<>(
            storage, image.getDatabase().getId(), Notes.Kind.RESUMPTIONS, Resumption.parser());
    through = image.getResumedThrough();
  }

  /** The token of the last update that a note concerns. */
  public static long endOf(Resumption note) {
    return Math.max(note.getToken(), note.getPart());
  }

  /** The entity's note, if it concerns an update above that token. Workers may ask. */
  public Optional<Resumption> above(String entity, long token) {
    return token >= through
        ? Optional.empty()
        : notes.find(Notes.Place.of(entity)).filter(note -> endOf(note) > token);
  }

  /** Whether a repair has gone past that entry, and goes on from that token of the database's. */
  public boolean goesOnFrom(QueueEntry entry, long token) {
    return above(entry.entity(), token).filter(note -> note.getFollows() == token).isPresent();
  }

  /**
   * Not if that update is to put a wrong row right, and the next one could not. An undecided update
   * is given up because it has arrived, so its row lacks nothing. Slow.
   */
  public boolean canSpare(String entity, long token) {
    return restoreLeftTo(entity, token).isEmpty()
        || partAfter(entity, token).isPresent()
        || queue
            .rejection(entity, token)
            .filter(chain -> chain.getReason() == ParkedChain.Reason.UNDECIDED)
            .isPresent();
  }

  /** That update is given up, so the next one restores the row in its place. */
  void spare(String entity, long token) {
    restoreLeftTo(entity, token)
        .flatMap(note -> partAfter(entity, token).map(note.toBuilder()::setPart))
        .ifPresent(note -> add(note.build()));
  }

  Write amend(QueueEntry entry, Write write) {
    Resumption note = above(entry.entity(), entry.token() - 1).orElse(null);
    if (note == null || entry.token() < note.getToken()) {
      return write;
    }
    Write.Builder amended = write.toBuilder();
    boolean isFirst = entry.token() == note.getToken();
    if (isFirst) {
      amended.setPrevious(note.getFollows());
      if (note.hasTrace()) {
        amended.setRepairTrace(inPresentForm(note.getTrace()));
      }
    }
    boolean isAllowed = !note.getRowHash().isEmpty();
    if (isAllowed || note.getManner() == Manner.DECIDES) {
      amended.clearFirst().clearReplaces().clearSeen();
    }
    if (queue.givenUp().isTokenOnly(entry)) {
      return amended.build();
    }
    if (note.getManner() == Manner.DECIDES) {
      decide(amended, note);
    } else if (entry.token() == note.getPart() && note.getManner() == Manner.SKIPS) {
      voidPart(amended);
    } else {
      amended.setAlsoRestores(entry.token() == note.getPart());
    }
    boolean meetsRow = isFirst || note.getManner() != Manner.DECIDES;
    if (isAllowed && meetsRow && amended.getKind() == Write.Kind.UPDATE) {
      amended.getSeenBuilder().setToken(amended.getPrevious()).setValueHash(note.getRowHash());
    }
    return amended.build();
  }

  /** A slow repair must not bring back the parts that a later decision has made void. */
  void add(Resumption note) {
    boolean isOverruled =
        above(note.getEntity(), endOf(note))
            .filter(standing -> standing.getManner() == Manner.DECIDES)
            .isPresent();
    if (!isOverruled) {
      notes.put(Notes.Place.of(note.getEntity()), note);
      long before = through;
      through = Math.max(before, endOf(note));
    }
  }

  void keepOnly(HashRange range) {
    notes.keepOnly(range);
  }

  void addTo(QueueImage.Builder image) {
    image.setResumedThrough(through);
  }

  /**
   * The state goes with the first update that is not given up, so that its token moves on in the
   * same transaction. A deposed leader's offer of the void part is then stale.
   */
  private void decide(Write.Builder write, Resumption note) {
    if (write.getToken() == note.getPart()) {
      write.setDecision(write.getEventsCount() == 0).setAlsoRestores(write.getEventsCount() > 0);
    } else if (write.getToken() == note.getToken()
        || queue.givenUp().contains(note.getEntity(), write.getPrevious())) {
      QueueEntry decision = requireNonNull(queue.entry(note.getEntity(), note.getPart()));
      write.setKind(Write.Kind.UPDATE).setValue(decision.value()).setDecision(true);
    } else {
      voidPart(write);
    }
  }

  private Optional<Long> partAfter(String entity, long token) {
    return queue.next(entity, token).filter(next -> !next.keepsValue()).map(QueueEntry::token);
  }

  /** In a table, the guard keeps later updates from a changed row. */
  private Optional<Resumption> restoreLeftTo(String entity, long token) {
    boolean isUnguarded = queue.database().getJdbc().hasStatements();
    return above(entity, token - 1)
        .filter(note -> note.getPart() == token && note.getManner() == Manner.RESTORES)
        .filter(
            note ->
                note.getReason() == ParkedChain.Reason.DATABASE_BEHIND
                    || (isUnguarded && note.getReason() == ParkedChain.Reason.ROW_CHANGED));
  }

  private static RepairTrace.Builder inPresentForm(RepairTrace stored) {
    RepairTrace.Builder trace = stored.toBuilder().clearEarlierPassedOver();
    stored
        .getEarlierPassedOverList()
        .forEach(run -> trace.addLost(run.toBuilder().setPassedOver(true).setUnsure(true)));
    return trace;
  }

  private static void voidPart(Write.Builder write) {
    write.setKind(Write.Kind.TOKEN_ONLY).clearValue().clearDecision().setIsSuperseded(true);
  }
}
