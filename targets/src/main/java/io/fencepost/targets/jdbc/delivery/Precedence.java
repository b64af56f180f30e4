package io.fencepost.targets.jdbc.delivery;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.ties.Ties;
import io.fencepost.targets.jdbc.ties.TyingFields;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which writes of a batch in order must wait, because an earlier update is locked, is failing, or
 * is not in the batch. They are its entity's later ones, and all that may be tied to one that
 * waits. See journal/no-overtaking.md.
 */
final class Precedence {
  private final Delivery.Shared shared;
  private final List<Write> batch;
  private final BitSet stuck = new BitSet();
  private final BitSet waiting = new BitSet();

  /** Null until it matters, since it takes a reading of the rows. */
  private @Nullable BitSet untied;

  Precedence(Delivery.Shared shared, List<Write> batch) {
    this.shared = shared;
    this.batch = batch;
    for (int place = 0; place < batch.size(); place++) {
      waiting.set(place, batch.get(place).getOnlyRehearsed());
    }
  }

  boolean isOutOfTurn() {
    return batch.get(0).getOutOfTurn();
  }

  /** That write is valid, for all that is known, and cannot be applied now. */
  void noteStuck(int place) {
    stuck.set(place);
  }

  void forgetTies() {
    untied = null;
  }

  boolean holdsAny() {
    return isOutOfTurn() || !stuck.isEmpty();
  }

  /** Those that need not wait. It is called between transactions, and leaves none open. */
  List<Integer> free(List<Integer> places, Ties ties, Connection connection) throws SQLException {
    if (holdsAny()) {
      if (untied == null) {
        untied = findUntied(ties, connection);
      }
      spread(untied);
    }
    return waiting.isEmpty() ? places : places.stream().filter(it -> !waiting.get(it)).toList();
  }

  /** The first write that waits, of each entity that is not stuck itself. */
  List<Integer> firstsThatWait() {
    Set<String> met = new HashSet<>();
    stuck.stream().forEach(place -> met.add(batch.get(place).getEntity()));
    return waiting.stream().filter(place -> met.add(batch.get(place).getEntity())).boxed().toList();
  }

  /** Where order matters, a write that has failed keeps its place, like one that is locked. */
  static List<Answer> withoutFailures(List<Answer> answers) {
    return answers.stream()
        .map(
            it ->
                it.getVerdict() == Answer.Verdict.FAILED
                    ? it.toBuilder().clearVerdict().setWaits(true).build()
                    : it)
        .toList();
  }

  List<Answer> mark(List<Answer> answers) {
    List<Answer> marked = new ArrayList<>(answers);
    for (int place = 0; place < marked.size(); place++) {
      if ((waiting.get(place) || stuck.get(place))
          && marked.get(place).getVerdict() == Answer.Verdict.VERDICT_UNSPECIFIED) {
        marked.set(place, marked.get(place).toBuilder().setWaits(true).build());
      }
    }
    return marked;
  }

  private void spread(BitSet mayChangePlaces) {
    Set<String> behind = new HashSet<>();
    boolean tiedOnesWait = isOutOfTurn();
    for (int place = 0; place < batch.size(); place++) {
      String entity = batch.get(place).getEntity();
      boolean isTied = !mayChangePlaces.get(place);
      if (stuck.get(place) || behind.contains(entity) || tiedOnesWait && isTied) {
        waiting.set(place);
        behind.add(entity);
        tiedOnesWait |= isTied;
      }
    }
  }

  private BitSet findUntied(Ties ties, Connection connection) throws SQLException {
    BitSet found = new BitSet();
    Optional<TyingFields> fields = shared.ties().tyingFields(ties);
    if (!ties.needOrder()) {
      found.set(0, batch.size());
    } else if (fields.isPresent()) {
      try {
        found = fields.get().untiedAmong(batch, shared.strategy(), connection);
      } catch (SQLException unreadable) {
        // Then any of them may be tied. A connection that is lost fails in the rollback.
      }
      connection.rollback();
    }
    return found;
  }
}
