package io.fencepost.peers;

import static io.fencepost.harness.check.HistoryClock.nowMicros;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.peer.Peer.Admission;
import io.fencepost.harness.peer.PeerCallers;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import io.fencepost.protocol.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does the traffic's operations in a peer's session, with the draws that Fencepost would get. */
public final class SessionCallers implements PeerCallers {
  private static final Logger LOG = LoggerFactory.getLogger(SessionCallers.class);

  private final Session session;
  private final Runnable settling;
  private final Admission admission;
  private final Gate gate;
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  public SessionCallers(Session session, Admission admission) {
    this(session, admission, () -> {});
  }

  public SessionCallers(Session session, Admission admission, Runnable settling) {
    this.settling = settling;
    this.session = session;
    this.admission = admission;
    this.gate = new Gate(admission.concurrency());
  }

  @Override
  public void settle() {
    settling.run();
  }

  @Override
  public String description() {
    return "%s; %,d operations at once".formatted(session.description(), admission.concurrency());
  }

  @Override
  public void awaitConnected() {
    session.read(0).join();
  }

  @Override
  public Starter starter(Workload workload, History history, long zeroMicros) {
    Draws draws = new Draws(workload);
    return (call, whenEnded) ->
        gate.enter(new Caller(workload, draws, history, call, whenEnded)::send);
  }

  @Override
  public Verdict audit(Workload workload, History history) {
    return Audit.of(workload, history, session);
  }

  @Override
  public void close() {
    session.close();
  }

  private final class Caller {
    private final Workload workload;
    private final Draws draws;
    private final History history;
    private final Call call;
    private final Consumer<Operation> whenEnded;
    private final boolean isPreload;
    private volatile Operation latestRun;

    Caller(
        Workload workload, Draws draws, History history, Call call, Consumer<Operation> whenEnded) {
      this.workload = workload;
      this.draws = draws;
      this.history = history;
      this.call = call;
      this.whenEnded = whenEnded;
      this.isPreload = WriteIds.stream(call.id()) == WriteIds.PRELOAD;
      this.latestRun = history.begin(call, 0, nowMicros());
    }

    /** Only the wait at the gate can time out. What reaches the servers may take any time. */
    boolean send() {
      if (!isPreload && nowMicros() - latestRun.beganMicros() > timeoutMicros()) {
        end(Outcome.REFUSED, Code.LOCK_TIMEOUT);
        return false;
      }
      CompletableFuture<Void> answer =
          switch (call.op()) {
            case READ -> session.read(call.entity()).thenAccept(this::show);
            case PATCH -> session.patch(call.entity(), sending(parts())).thenAccept(this::saved);
            case UPDATE -> session.update(call.entity(), this::change).thenAccept(this::saved);
          };
      var unused = answer.whenComplete((nothing, failure) -> answered(failure));
      return true;
    }

    private long timeoutMicros() {
      int ownMillis = workload.traffic().get(WriteIds.stream(call.id())).timeoutMillis();
      return 1000 * Math.min(ownMillis, admission.patience().toMillis());
    }

    private CompletableFuture<List<Part>> change(StoredRecord record) {
      Operation last = latestRun;
      if (last.shownMicros() != 0) {
        latestRun = history.begin(call, last.run() + 1, last.beganMicros());
        last.recordEnded(Outcome.DISCARDED, Code.CODE_UNSPECIFIED, nowMicros());
      }
      show(record);
      List<Part> parts = parts();
      long thinkMicros = isPreload ? 0 : draws.thinkMicros(call.id());
      return thinkMicros == 0
          ? CompletableFuture.completedFuture(sending(parts))
          : CompletableFuture.supplyAsync(
              () -> sending(parts),
              CompletableFuture.delayedExecutor(thinkMicros, MICROSECONDS, Runnable::run));
    }

    private List<Part> parts() {
      return partsOf(latestRun, draws);
    }

    private List<Part> sending(List<Part> parts) {
      latestRun.recordSent(nowMicros());
      return parts;
    }

    private void show(StoredRecord record) {
      latestRun.recordShown(record.version(), /* digest= */ 0, nowMicros());
    }

    private void saved(long version) {
      latestRun.recordToken(version);
    }

    private void answered(@Nullable Throwable failure) {
      if (failure == null) {
        end(Outcome.SUCCEEDED, Code.CODE_UNSPECIFIED);
        gate.leave();
        return;
      }
      if (!hasFailed.getAndSet(true)) {
        LOG.warn("The peer failed an operation. Further failures are only counted.", failure);
      }
      end(Outcome.UNKNOWN, Code.OUTCOME_UNKNOWN);
      // A dead server fails each next caller at once, which on this thread would fill the stack.
      var unused = CompletableFuture.runAsync(gate::leave);
    }

    private void end(Outcome outcome, Code code) {
      latestRun.recordEnded(outcome, code, nowMicros());
      whenEnded.accept(latestRun);
    }
  }

  /** What this run of a write sends. */
  static List<Part> partsOf(Operation run, Draws draws) {
    List<Part> parts = new ArrayList<>();
    for (int database : draws.targets(run.id(), run.entity())) {
      parts.add(new Part(database, draws.part(run.id(), run.run(), run.versionShown(), database)));
    }
    return parts;
  }
}
