package io.fencepost.core.reign;

import io.fencepost.core.request.Call;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entity's commits that are accepted and not yet durable, each built on the one before. The
 * first few have the lock's turn and are in the log. The others wait for the next turn, which they
 * will take together.
 */
final class AcceptedWrites {
  private static final int FULL_TURN_UPDATES = 256;
  private static final int FULL_TURN_BYTES = 1 << 20;

  record Write(Call call, Grant grant, List<Step> steps, Saved saved) {}

  private List<Write> turn = List.of();
  private List<Write> nextTurn = List.of();
  private int nextUpdates;
  private long nextBytes;

  boolean isEmpty() {
    return turn.isEmpty() && nextTurn.isEmpty();
  }

  boolean hasRoom() {
    return nextUpdates < FULL_TURN_UPDATES && nextBytes < FULL_TURN_BYTES;
  }

  void add(Write write) {
    if (nextTurn.isEmpty()) {
      nextTurn = new ArrayList<>(1);
    }
    nextTurn.add(write);
    nextUpdates += write.steps().size();
    nextBytes += write.call().request().getSerializedSize();
  }

  /** The writes that take the turn now. None while the last turn is not yet durable. */
  List<Write> beginTurn() {
    if (!turn.isEmpty()) {
      return List.of();
    }
    turn = nextTurn;
    nextTurn = List.of();
    nextUpdates = 0;
    nextBytes = 0;
    return turn;
  }

  List<Write> endTurn() {
    List<Write> saved = turn;
    turn = List.of();
    return saved;
  }

  List<Write> all() {
    List<Write> all = new ArrayList<>(turn);
    all.addAll(nextTurn);
    return all;
  }

  @Nullable Grant grantOf(long token) {
    for (Write write : all()) {
      if (write.grant().token == token) {
        return write.grant();
      }
    }
    return null;
  }

  /** The durable record, as it will be once all these are saved. */
  StoredRecord over(StoredRecord durable) {
    if (isEmpty()) {
      return durable;
    }
    RecordDraft draft = new RecordDraft(durable);
    for (Write write : all()) {
      for (Step step : write.steps()) {
        for (StepPart part : step.getPartsList()) {
          draft.put(step.getToken(), part);
        }
      }
    }
    return draft.build();
  }
}
