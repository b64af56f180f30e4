package io.fencepost.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.check.Rule;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import io.fencepost.peers.Contents.OutboxEntry;
import io.fencepost.protocol.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

/** Gives the audit histories and contents that it must reject. */
class AuditTest {
  private static final Workload WORKLOAD =
      Workload.parse(
          """
          {"name": "audited", "seed": 1, "entities": 2, "preload": false, "clients": 1,
           "warmup": 0, "duration": 1, "databases": [{"name": "lab", "count": 3}],
           "traffic": [{"name": "updates", "op": "update", "rate": 1, "keys": {"zipf": 0},
                        "touches": [2, 2], "bytes": [5, 9]}]}
          """);

  private final History history = History.inMemory();
  private final List<OutboxEntry> outbox = new ArrayList<>();
  private StoredRecord record = StoredRecord.EMPTY;
  private long clock;

  @Test
  void aChainIsCleanWhetherOrNotItsUnknownWritesWereSaved() {
    save(update(0, 1, Outcome.SUCCEEDED), 1);
    update(1, 0, Outcome.UNKNOWN);
    save(update(1, 0, Outcome.UNKNOWN), 5);
    save(update(5, 6, Outcome.SUCCEEDED), 6);

    assertThat(broken()).isEmpty();
  }

  @Test
  void anAcknowledgedUpdateMustBeThere() {
    update(0, 1, Outcome.SUCCEEDED);

    assertThat(broken()).contains(Rule.MISSING_WRITE, Rule.STORE_DISAGREES);
  }

  @Test
  void anUpdateMustHaveReadTheOneBefore() {
    save(update(0, 1, Outcome.SUCCEEDED), 1);
    save(update(0, 2, Outcome.SUCCEEDED), 2);

    assertThat(broken()).containsExactly(Rule.LOST_UPDATE, Rule.STALE_VIEW);
  }

  @Test
  void twoUpdatesCannotMakeOneVersion() {
    save(update(0, 1, Outcome.SUCCEEDED), 1);
    save(update(0, 1, Outcome.SUCCEEDED), 1);

    assertThat(broken()).contains(Rule.LOST_UPDATE);
  }

  @Test
  void theOutboxMustHoldAllOfAWrite() {
    save(update(0, 0, Outcome.UNKNOWN), 1);
    outbox.remove(0);

    assertThat(broken()).containsExactly(Rule.PARTIAL_WRITE);
  }

  @Test
  void theOutboxMustHoldNothingElse() {
    save(update(0, 0, Outcome.DISCARDED), 1);
    outbox.add(outbox.get(0));
    outbox.add(new OutboxEntry(1, 1, new Part(0, new byte[] {1})));

    assertThat(broken())
        .containsExactly(Rule.REFUSED_WRITE_APPLIED, Rule.APPLIED_TWICE, Rule.NEVER_SENT);
  }

  @Test
  void theRecordMustHoldTheLatestParts() {
    save(update(0, 1, Outcome.SUCCEEDED), 1);
    record = record.with(1, List.of(new Part(0, new byte[] {1})));

    assertThat(broken()).containsExactly(Rule.STORE_DISAGREES);
  }

  private Operation update(long versionRead, long token, Outcome outcome) {
    Call call = new Call(WriteIds.of(0, ++clock), Op.UPDATE, Conduct.NORMAL, 0, 0, clock);
    Operation update = history.begin(call, 0, clock);
    update.recordShown(versionRead, 0, ++clock);
    update.recordSent(++clock);
    update.recordToken(token);
    update.recordEnded(outcome, Code.CODE_UNSPECIFIED, ++clock);
    return update;
  }

  private void save(Operation update, long version) {
    List<Part> parts = SessionCallers.partsOf(update, new Draws(WORKLOAD));
    record = record.with(version, parts);
    parts.forEach(part -> outbox.add(new OutboxEntry(0, version, part)));
  }

  private List<Rule> broken() {
    Contents contents =
        new Contents() {
          @Override
          public void forEachRecord(ObjIntConsumer<StoredRecord> visitor) {
            visitor.accept(record, 0);
          }

          @Override
          public void forEachOutboxEntry(Consumer<OutboxEntry> visitor) {
            outbox.forEach(visitor);
          }
        };
    return Audit.of(WORKLOAD, history, contents).violations().stream()
        .map(Verdict.Violation::rule)
        .toList();
  }
}
