package io.fencepost.peers;

import com.google.common.hash.Hashing;
import io.fencepost.harness.check.Findings;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.check.Rule;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares what callers were told with a peer's own records and outbox. Every part names its write
 * and its run, so a part's hash is enough to find it in the outbox.
 */
final class Audit {
  private final Draws draws;
  private final Findings findings = new Findings();
  private final LongAdder updates = new LongAdder();
  private final LongAdder operations = new LongAdder();

  // By entity. An outbox is a part's hash and then its version, for each entry.
  private final LongArrayList[] outboxes;
  private final long[] recordVersions;
  private final long[] recordDigests;
  private final boolean[] wasCalled;

  private Audit(Workload workload) {
    this.draws = new Draws(workload);
    this.outboxes = new LongArrayList[workload.entities()];
    this.recordVersions = new long[workload.entities()];
    this.recordDigests = new long[workload.entities()];
    this.wasCalled = new boolean[workload.entities()];
  }

  static Verdict of(Workload workload, History history, Contents contents) {
    Audit audit = new Audit(workload);
    contents.forEachRecord(audit::noteRecord);
    contents.forEachOutboxEntry(audit::noteEntry);
    history.forEachEntity(
        workload.entities(),
        calls -> {
          if (!calls.isEmpty()) {
            audit.check(calls.get(0).entity(), calls);
          }
        });
    for (int entity = 0; entity < workload.entities(); entity++) {
      if (!audit.wasCalled[entity]) {
        audit.check(entity, List.of());
      }
    }
    return audit.findings.verdict(audit.updates.sum(), audit.operations.sum());
  }

  private void noteRecord(StoredRecord record, int entity) {
    recordVersions[entity] = record.version();
    recordDigests[entity] = record.parts().stream().mapToLong(Audit::hash).sum();
  }

  private void noteEntry(Contents.OutboxEntry entry) {
    if (outboxes[entry.entity()] == null) {
      outboxes[entry.entity()] = new LongArrayList();
    }
    outboxes[entry.entity()].add(hash(entry.part()));
    outboxes[entry.entity()].add(entry.version());
  }

  private void check(int entity, List<Operation> calls) {
    wasCalled[entity] = true;
    operations.add(calls.size());
    Long2LongMap unclaimed = outboxVersionsByHash(entity);
    NavigableMap<Long, Operation> saved = new TreeMap<>();
    for (Operation call : calls) {
      long version = call.sentMicros() == 0 ? 0 : claim(call, unclaimed);
      Operation rival = version == 0 ? null : saved.put(version, call);
      if (rival != null) {
        findings.add(Rule.LOST_UPDATE, entity, "two writes made version " + version, rival, call);
      }
    }
    if (!unclaimed.isEmpty()) {
      findings.add(Rule.NEVER_SENT, entity, "the outbox has parts that nobody sent");
    }
    checkChain(entity, saved);
    calls.forEach(call -> checkView(call, saved));
  }

  private Long2LongMap outboxVersionsByHash(int entity) {
    Long2LongMap versions = new Long2LongOpenHashMap();
    LongArrayList outbox = outboxes[entity];
    for (int i = 0; outbox != null && i < outbox.size(); i += 2) {
      if (versions.put(outbox.getLong(i), outbox.getLong(i + 1)) != 0) {
        findings.add(Rule.APPLIED_TWICE, entity, "the outbox has a part twice");
      }
    }
    return versions;
  }

  /** Takes a write's parts out of the outbox. Returns its version, or 0 if it took no effect. */
  private long claim(Operation write, Long2LongMap unclaimed) {
    List<Part> parts = SessionCallers.partsOf(write, draws);
    List<Long> versions = new ArrayList<>();
    for (Part part : parts) {
      long version = unclaimed.remove(hash(part));
      if (version != 0) {
        versions.add(version);
      }
    }
    boolean isAcknowledged = write.outcome() == Outcome.SUCCEEDED;
    if (isAcknowledged) {
      updates.increment();
    } else if (versions.isEmpty()) {
      return 0;
    }
    long version = isAcknowledged ? write.token() : versions.get(0);
    if (!isAcknowledged && write.outcome() != Outcome.UNKNOWN) {
      findings.add(Rule.REFUSED_WRITE_APPLIED, write.entity(), "it is in the outbox", write);
    } else if (versions.size() < parts.size()) {
      Rule rule = isAcknowledged ? Rule.MISSING_WRITE : Rule.PARTIAL_WRITE;
      findings.add(rule, write.entity(), "the outbox lacks a part", write);
    } else if (versions.stream().anyMatch(other -> other != version)) {
      findings.add(Rule.WRONG_TOKEN, write.entity(), "the outbox has it as " + versions, write);
    }
    return version;
  }

  /** Each update must have read the write before it, and the record must be what they add up to. */
  private void checkChain(int entity, NavigableMap<Long, Operation> saved) {
    long version = 0;
    Map<Integer, Long> hashesByDatabase = new HashMap<>();
    for (Map.Entry<Long, Operation> entry : saved.entrySet()) {
      Operation write = entry.getValue();
      if (write.op() == Op.UPDATE && write.versionShown() != version) {
        findings.add(Rule.LOST_UPDATE, entity, "it did not read version " + version, write);
      }
      version = entry.getKey();
      SessionCallers.partsOf(write, draws)
          .forEach(part -> hashesByDatabase.put(part.database(), hash(part)));
    }
    long digest = hashesByDatabase.values().stream().mapToLong(Long::longValue).sum();
    if (recordVersions[entity] != version || recordDigests[entity] != digest) {
      findings.add(
          Rule.STORE_DISAGREES,
          entity,
          "the record, at version %d, is not what the writes up to %d add up to"
              .formatted(recordVersions[entity], version));
    }
  }

  private void checkView(Operation call, NavigableMap<Long, Operation> saved) {
    if (call.shownMicros() == 0) {
      return;
    }
    if (call.versionShown() != 0 && !saved.containsKey(call.versionShown())) {
      findings.add(Rule.UNSAVED_VIEW, call.entity(), "no write made that version", call);
    }
    Map.Entry<Long, Operation> next = saved.higherEntry(call.versionShown());
    if (next != null
        && next.getValue().outcome() == Outcome.SUCCEEDED
        && next.getValue().endedMicros() < call.beganMicros()) {
      findings.add(Rule.STALE_VIEW, call.entity(), "it missed a write", call, next.getValue());
    }
  }

  private static long hash(Part part) {
    return Hashing.farmHashFingerprint64().hashBytes(part.bytes()).asLong()
        * (2L * part.database() + 1);
  }
}
