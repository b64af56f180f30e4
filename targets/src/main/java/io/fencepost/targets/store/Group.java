package io.fencepost.targets.store;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.WriteBatch;
import io.fencepost.targets.FenceRule;
import io.fencepost.targets.KeyAges;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges the writes that will share one sync. Later writes see the effect of earlier ones, so no
 * answer of the group may leave before all of it is synced.
 */
final class Group {
  private final Map<String, Row> before;
  private final HistoryMode history;
  private final Map<String, Row> changed = new HashMap<>();
  private final List<AppliedWrite> applied = new ArrayList<>();
  private final List<KeyTrace> keys = new ArrayList<>();
  private final Map<String, List<Write>> unusual = new HashMap<>();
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

  List<KeyTrace> keys() {
    return keys;
  }

  /** Each entity's applied writes, from its first that was not a plain update with a part. */
  Collection<List<Write>> unusual() {
    return unusual.values();
  }

  private Answer judge(Write write) {
    Row row = changed.get(write.getEntity());
    if (row == null) {
      row = before.getOrDefault(write.getEntity(), Row.NEVER_WRITTEN);
    }
    Answer answer = FenceRule.judge(write, row.token(), row.value());
    if (answer.getVerdict() != Verdict.APPLIED) {
      return answer;
    }
    if (write.hasKey() || write.hasRepairTrace()) {
      KeyAges.tracesOf(write).forEach(keys::add);
    }
    if (write.getKind() != Write.Kind.UPDATE
        || write.hasRepairTrace()
        || unusual.containsKey(write.getEntity())) {
      unusual.computeIfAbsent(write.getEntity(), entity -> new ArrayList<>()).add(write);
    }
    if (write.getKind() == Write.Kind.TOKEN_ONLY && write.getEventsCount() == 0) {
      changed.put(write.getEntity(), row.withToken(write.getToken()));
    } else {
      apply(write, row);
    }
    return answer;
  }

  private void apply(Write write, Row row) {
    ByteString value = write.getValue();
    boolean keepsValue = write.getKind() == Write.Kind.TOKEN_ONLY;
    long valueHash = keepsValue ? 0 : RunningHash.ofValue(value);
    long eventsHash = RunningHash.ofEvents(write.getEventsList());
    changed.put(
        write.getEntity(),
        row.after(write.getToken(), valueHash + eventsHash, keepsValue ? row.value() : value));
    AppliedWrite whole =
        AppliedWrite.newBuilder()
            .setEntity(write.getEntity())
            .setToken(write.getToken())
            .setPrevious(write.getPrevious())
            .setValue(value)
            .setKeepsValue(keepsValue)
            .addAllEvents(write.getEventsList())
            .setEventsHash(eventsHash)
            .setValueHash(valueHash)
            .setAppliedAtMicros(nowMicros)
            .build();
    applied.add(history == HistoryMode.FULL ? whole : StoreFiles.withoutValues(whole));
  }
}
