package io.fencepost.harness.traffic;

import static io.fencepost.harness.check.HistoryClock.nowMicros;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.primitives.Bytes;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.Options;
import io.fencepost.client.Patch;
import io.fencepost.client.RefusedException;
import io.fencepost.client.Result;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.check.RecordDigest;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.Draws.Decision;
import io.fencepost.harness.workload.Share;
import io.fencepost.protocol.Code;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Does one operation through the client library, as an application would, and records each step. It
 * runs on the client's network thread, so it never blocks.
 */
final class Caller {
  private static final byte[] REPLACE_START =
      "[{\"op\":\"replace\",\"path\":\"\",\"value\":".getBytes(US_ASCII);
  private static final byte[] REPLACE_END = "}]".getBytes(US_ASCII);

  /** What all the callers of a run use. */
  record Shared(
      Draws draws,
      List<String> databases,
      History history,
      ScheduledExecutorService timer,
      Beds beds) {
    /** For callers that write nothing. */
    Shared(Draws draws, List<String> databases, History history, ScheduledExecutorService timer) {
      this(draws, databases, history, timer, new Beds(Share.ALL));
    }
  }

  /** A function's own exception, which tells its caller of the record. */
  private static final class Declined extends RuntimeException {
    final long version;

    Declined(long version) {
      super(null, null, false, false);
      this.version = version;
    }
  }

  private final Shared shared;
  private final Call call;
  private final Consumer<Operation> whenEnded;
  private volatile Operation latestRun;
  private volatile Beds.@Nullable Move move;

  Caller(Shared shared, Call call, Consumer<Operation> whenEnded) {
    this.shared = shared;
    this.call = call;
    this.whenEnded = whenEnded;
    this.latestRun = shared.history().begin(call, 0, nowMicros());
  }

  void read(Fencepost client, Options options) {
    endWith(client.getAsync(key(), options), record -> show(latestRun, record));
  }

  void patch(Fencepost client, Options options) {
    Patch patch = Patch.create();
    int[] targets = shared.draws().targets(call.id(), call.entity());
    for (int database : targets) {
      byte[] part = shared.draws().part(call.id(), 0, 0, database);
      patch =
          patch.operations(
              shared.databases().get(database), Bytes.concat(REPLACE_START, part, REPLACE_END));
      for (byte[] event : shared.draws().events(call.id(), 0, targets, database)) {
        patch =
            patch.event(
                shared.databases().get(database), Draws.EVENT_TYPE, new String(event, US_ASCII));
      }
    }
    latestRun.recordSent(nowMicros());
    endWith(
        client.patchAsync(key(), options, patch), saved -> latestRun.recordToken(saved.version()));
  }

  void update(Fencepost client, Options options) {
    endWith(client.updateAsync(key(), options, this::changeAtOnce), this::saved);
  }

  void updateAfterThinking(Fencepost client, Options options, long thinkMicros) {
    endWith(
        client.updateComposeAsync(
            key(), options, record -> changeAfter(thinkMicros, nextRun(record))),
        this::saved);
  }

  /** Takes a lock that is never renewed, and then abandons it or commits late. */
  void freeze(Fencepost client, Options options, long stallMicros) {
    var granted = client.lockAsync(key(), options.withAutoRenew(false));
    if (call.conduct() == Conduct.ABANDON) {
      endWith(granted, this::hold);
      return;
    }
    endWith(
        granted.thenCompose(
            grant -> {
              hold(grant);
              return changeAfter(stallMicros, latestRun).thenCompose(grant::commitAsync);
            }),
        this::saved);
  }

  String[] databasesWritten() {
    return Arrays.stream(shared.draws().targets(call.id(), call.entity()))
        .mapToObj(shared.databases()::get)
        .toArray(String[]::new);
  }

  /** Fails without sending anything, because too many operations are outstanding. */
  void drop() {
    end(Outcome.REFUSED, Code.BUSY);
  }

  private Change changeAtOnce(EntityRecord record) {
    Operation run = nextRun(record);
    return decide(run, change(run));
  }

  private CompletableFuture<Change> changeAfter(long delayMicros, Operation run) {
    Change change = change(run);
    return CompletableFuture.supplyAsync(
        () -> decide(run, change),
        task -> {
          var unused = shared.timer().schedule(task, delayMicros, MICROSECONDS);
        });
  }

  /** A caller that stalls is there to be fenced, so it always writes. */
  private Change decide(Operation run, Change change) {
    Decision decision =
        call.conduct() == Conduct.NORMAL
            ? shared.draws().decision(call.id(), run.versionShown())
            : Decision.WRITE;
    return switch (decision) {
      case CHANGE_NOTHING -> Change.none();
      case THROW -> throw new Declined(run.versionShown());
      case WRITE -> {
        run.recordSent(nowMicros());
        yield change;
      }
    };
  }

  /** The client calls a function again only once its last result can never be saved. */
  private Operation nextRun(EntityRecord record) {
    Operation last = latestRun;
    if (last.shownMicros() != 0) {
      latestRun = shared.history().begin(call, last.run() + 1, last.beganMicros());
      last.recordEnded(Outcome.DISCARDED, Code.CODE_UNSPECIFIED, nowMicros());
    }
    show(latestRun, record);
    return latestRun;
  }

  private Change change(Operation run) {
    Change.Parts change = Change.none();
    int[] targets = shared.draws().targets(call.id(), call.entity());
    for (int database : targets) {
      byte[] part =
          shared.draws().part(call.id(), run.run(), run.versionShown(), database, run.stay());
      change = change.put(shared.databases().get(database), part);
      for (byte[] event : shared.draws().events(call.id(), run.run(), targets, database)) {
        change =
            change.event(
                shared.databases().get(database), Draws.EVENT_TYPE, new String(event, US_ASCII));
      }
    }
    return change;
  }

  private void hold(Grant grant) {
    show(latestRun, grant.record());
    latestRun.recordToken(grant.token());
  }

  private void show(Operation run, EntityRecord record) {
    long nowMicros = nowMicros();
    if (record.isPreview()) {
      run.recordPreview();
    }
    run.recordShown(record.version(), RecordDigest.of(record, shared.databases()), nowMicros);
    move = shared.beds().plan(shared, run, record);
  }

  private void saved(Result result) {
    if (result.changed()) {
      latestRun.recordToken(result.version());
      shared.beds().acknowledged(move);
    } else {
      latestRun.recordTold(result.version());
    }
  }

  private <T> void endWith(CompletableFuture<T> answer, Consumer<T> recorder) {
    var unused =
        answer.whenComplete(
            (value, failure) -> {
              if (failure != null) {
                fail(failure instanceof CompletionException ? failure.getCause() : failure);
                return;
              }
              recorder.accept(value);
              boolean abandoned = call.conduct() == Conduct.ABANDON;
              end(abandoned ? Outcome.ABANDONED : Outcome.SUCCEEDED, Code.CODE_UNSPECIFIED);
            });
  }

  private void fail(@Nullable Throwable failure) {
    if (failure instanceof Declined declined) {
      latestRun.recordTold(declined.version);
      end(Outcome.SUCCEEDED, Code.CODE_UNSPECIFIED);
    } else if (failure instanceof RefusedException refusal) {
      end(Outcome.REFUSED, refusal.code());
    } else {
      end(Outcome.UNKNOWN, Code.OUTCOME_UNKNOWN);
    }
  }

  private void end(Outcome outcome, Code code) {
    latestRun.recordEnded(outcome, code, nowMicros());
    whenEnded.accept(latestRun);
  }

  private String key() {
    return Draws.key(call.entity());
  }
}
