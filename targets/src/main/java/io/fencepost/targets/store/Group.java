package io.fencepost.targets.store;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.WriteBatch;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Judges the writes that will share one sync. Later writes see the effect of earlier ones, so no
 * answer of the group may leave before all of it is synced.
 */
final class Group {
  private final Map<String, Row> before;
  private final HistoryMode history;
  private final Map<String, Row> changed = new HashMap<>();
  private final List<AppliedWrite> applied = new ArrayList<>();
  private final long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

  /** Takes the latest rows of the entities that the group names. */
  Group(Map<String, Row> before, HistoryMode history) {
    this.history = history;
    this.before = before;
  }

  AnswerBatch judge(WriteBatch batch) {
    AnswerBatch.Builder answers = AnswerBatch.newBuilder();
    for (Write write : batch.getWritesList()) {
      answers.addAnswers(judge(write));
    }
    return answers.build();
  }

  Map<String, Row> changed() {
    return changed;
  }

  List<AppliedWrite> applied() {
    return applied;
  }

  private Answer judge(Write write) {
    Row row = changed.get(write.getEntity());
    if (row == null) {
      row = before.getOrDefault(write.getEntity(), Row.NEVER_WRITTEN);
    }
    Answer.Builder answer = Answer.newBuilder().setToken(row.token());
    String flaw = flawOf(write);
    if (flaw != null) {
      return answer.setVerdict(Verdict.REJECTED).setMessage(flaw).build();
    }
    boolean restores = write.getKind() == Write.Kind.RESTORE;
    if (restores ? write.getToken() < row.token() : write.getToken() <= row.token()) {
      return answer.setVerdict(Verdict.STALE).build();
    }
    if (!restores && write.getPrevious() != row.token()) {
      return answer.setVerdict(Verdict.GAP).build();
    }
    boolean keepsValue = write.getKind() == Write.Kind.TOKEN_ONLY;
    apply(keepsValue ? write.toBuilder().setValue(row.value()).build() : write, row);
    return answer.setVerdict(Verdict.APPLIED).setToken(write.getToken()).build();
  }

  private void apply(Write write, Row row) {
    ByteString value = write.getValue();
    long valueHash = RunningHash.ofValue(value);
    changed.put(write.getEntity(), row.after(write, valueHash));
    applied.add(
        AppliedWrite.newBuilder()
            .setEntity(write.getEntity())
            .setToken(write.getToken())
            .setPrevious(write.getPrevious())
            .setValue(history == HistoryMode.FULL ? value : ByteString.EMPTY)
            .setValueHash(valueHash)
            .setAppliedAtMicros(nowMicros)
            .build());
  }

  private static @Nullable String flawOf(Write write) {
    String entity = write.getEntity();
    if (entity.isEmpty() || Utf8.encodedLength(entity) > Limits.MAX_KEY_BYTES) {
      return "An entity's key must have 1 to " + Limits.MAX_KEY_BYTES + " bytes.";
    }
    long leastToken = write.getKind() == Write.Kind.RESTORE ? 0 : 1;
    if (write.getToken() < leastToken || write.getToken() >= Limits.TOKEN_LIMIT) {
      return "A token must be above 0 and below 2^53.";
    }
    if (write.getValue().size() > Limits.MAX_PART_BYTES) {
      return "A value may have at most " + Limits.MAX_PART_BYTES + " bytes.";
    }
    return null;
  }
}
