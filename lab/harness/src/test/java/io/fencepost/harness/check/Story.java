package io.fencepost.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.fencepost.harness.check.Circumstances.Lag;
import io.fencepost.harness.check.Circumstances.Outage;
import io.fencepost.harness.check.Circumstances.StatusSample;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.StoredEntity;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A hand-written history of one entity whose writes all go to two databases. Each step happens a
 * millisecond after the one before.
 */
final class Story {
  static final int RECORDS = 0;
  static final int LAB = 1;

  private static final Workload WORKLOAD =
      Workload.parse(
          """
          {"name": "story", "seed": 1, "entities": 5, "clients": 100, "duration": 100,
           "databases": [{"name": "records"}, {"name": "lab"}],
           "traffic": [{"name": "all", "op": "update", "rate": 1, "keys": {"hot": 1},
                        "touches": [2, 2], "bytes": [10, 20]}]}
          """);

  /** The last entity, in a share that is neither the first nor the last. */
  private static final int ENTITY = 4;

  private static final int SHARES = 3;
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final Draws DRAWS = new Draws(WORKLOAD);

  final History history;
  final StoreContents stores = new StoreContents(DRAWS);
  final StoredEntity[] held = {emptyEntity(), emptyEntity()};
  boolean drained = true;
  long skewMicros;

  private final Map<Long, Long> digests = new HashMap<>();
  private final List<Outage> outages = new ArrayList<>();
  private final List<StatusSample> samples = new ArrayList<>();
  private long nowMicros = START_MICROS;
  private int calls;

  Story() {
    this(History.inMemory());
  }

  Story(History history) {
    this.history = history;
  }

  /** One operation, told step by step. */
  final class Actor {
    final Operation operation;

    private Actor(Operation operation) {
      this.operation = operation;
    }

    Actor sees(long version) {
      return sees(version, version);
    }

    Actor sees(long version, long partsOfVersion) {
      operation.recordShown(version, digests.getOrDefault(partsOfVersion, 0L), tick());
      return this;
    }

    Actor previews(long version) {
      operation.recordPreview();
      return sees(version);
    }

    Actor holds(long token) {
      operation.recordToken(token);
      return this;
    }

    /** The token is the one that it gets if it is saved. */
    Actor sends(long token) {
      operation.recordSent(tick());
      digests.put(token, term(RECORDS) + term(LAB));
      return this;
    }

    Actor saved(long token) {
      return holds(token).ends(Outcome.SUCCEEDED);
    }

    Actor ends(Outcome outcome) {
      operation.recordEnded(outcome, Code.CODE_UNSPECIFIED, tick());
      return this;
    }

    Actor reaches(int database, long token) {
      apply(database, token, held[database].getToken(), part(database));
      return this;
    }

    Actor reachesBoth(long token) {
      return reaches(RECORDS, token).reaches(LAB, token);
    }

    ByteString part(int database) {
      return ByteString.copyFrom(
          DRAWS.part(operation.id(), operation.run(), operation.versionShown(), database));
    }

    private long term(int database) {
      return RecordDigest.term(database, RunningHash.ofValue(part(database)));
    }
  }

  /** By a client of its own. */
  Actor begin(Op op) {
    return begin(op, Conduct.NORMAL, 50 + calls);
  }

  Actor begin(Op op, Conduct conduct, int client) {
    Call call = new Call(WriteIds.of(0, calls++), op, conduct, ENTITY, client, tick());
    return new Actor(history.begin(call, 0, nowMicros));
  }

  Actor acknowledgedUpdate(long versionRead, long token) {
    return begin(Op.UPDATE).sees(versionRead).sends(token).saved(token);
  }

  Actor deliveredUpdate(long versionRead, long token) {
    return acknowledgedUpdate(versionRead, token).reachesBoth(token);
  }

  void read(long version) {
    begin(Op.READ).sees(version).ends(Outcome.SUCCEEDED);
  }

  void apply(int database, long token, long previous, ByteString value) {
    long valueHash = RunningHash.ofValue(value);
    stores.add(
        database,
        AppliedWrite.newBuilder()
            .setEntity(Draws.key(ENTITY))
            .setToken(token)
            .setPrevious(previous)
            .setValueHash(valueHash)
            .setAppliedAtMicros(tick())
            .build());
    held[database] =
        held[database].toBuilder()
            .setToken(token)
            .setValue(value)
            .setCount(held[database].getCount() + 1)
            .setRunningHash(RunningHash.next(held[database].getRunningHash(), token, valueHash))
            .build();
  }

  void pass(int seconds) {
    nowMicros += seconds * 1_000_000L;
  }

  void outageBegins(@Nullable String database, int seconds) {
    outages.add(new Outage(database, tick(), nowMicros + seconds * 1_000_000L));
  }

  void statusOfRecords(long pending, long oldestMillis) {
    samples.add(
        new StatusSample(tick(), tick(), Map.of("records", new Lag(pending, oldestMillis))));
  }

  Verdict verdict() {
    return verdict(history);
  }

  Verdict verdict(History checked) {
    for (int database = 0; database < held.length; database++) {
      if (held[database].getCount() > 0) {
        stores.add(database, held[database]);
      }
    }
    Circumstances circumstances =
        new Circumstances(
            START_MICROS, nowMicros + 1_000_000, outages, samples, drained, skewMicros);
    Verdict divided = dividedVerdict(new Evidence(checked, stores), circumstances);
    assertThat(Checker.check(WORKLOAD, checked, stores, circumstances).verdict())
        .isEqualTo(divided);
    return divided;
  }

  /** As on several machines, where one recorded the clients and another read the stores. */
  private static Verdict dividedVerdict(Evidence all, Circumstances circumstances) {
    List<Evidence> machines =
        List.of(
            new Evidence(all.history(), new StoreContents(DRAWS)),
            new Evidence(History.inMemory(), all.stores()));
    List<Checker.Partial> partials = new ArrayList<>();
    try {
      for (int index = 0; index < SHARES; index++) {
        Share share = new Share(index, SHARES);
        Evidence fetched = Evidence.about(share, DRAWS, Path.of("never-needed"));
        for (Evidence machine : machines) {
          ByteArrayOutputStream sent = new ByteArrayOutputStream();
          machine.send(share, ClockMap.SAME, new DataOutputStream(sent));
          fetched.receive(new DataInputStream(new ByteArrayInputStream(sent.toByteArray())));
        }
        Checker.Partial partial = Checker.checkShare(WORKLOAD, fetched, circumstances);
        partials.add(JSON.readValue(JSON.writeValueAsBytes(partial), Checker.Partial.class));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Checker.conclude(WORKLOAD, partials, circumstances).verdict();
  }

  private long tick() {
    nowMicros += 1000;
    return nowMicros;
  }

  private static StoredEntity emptyEntity() {
    return StoredEntity.newBuilder().setEntity(Draws.key(ENTITY)).build();
  }
}
