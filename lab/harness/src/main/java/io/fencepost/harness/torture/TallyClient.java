package io.fencepost.harness.torture;

import static io.fencepost.harness.check.HistoryClock.nowMicros;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.FencepostException;
import io.fencepost.client.Options;
import io.fencepost.harness.torture.TallyLine.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/**
 * An application server in a process of its own, which torture can freeze and kill. It adds one to
 * counters, and also looks at them with updates that change nothing or throw. It prints a {@link
 * TallyLine} for each call that was answered.
 */
public final class TallyClient {
  static final String NO_CALL_HANGS = "no call hangs";

  private static final Set<CompletableFuture<?>> OPEN_CALLS = ConcurrentHashMap.newKeySet();
  private static final int CALLERS = 4;
  private static final long MOST_THINKING_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final long LOOK_EVERY_MILLIS = 50;

  /** A lease of their own keeps these out of a writer's turn, whose commit would be fenced. */
  private static final Options LOCK_FIRST =
      Options.DEFAULTS.withLockFirst(true).withLease(Duration.ofMillis(200));

  /** A function's own exception, which tells its caller of the record. */
  private static final class Declined extends RuntimeException {
    final transient EntityRecord record;

    Declined(EntityRecord record) {
      super(null, null, false, false);
      this.record = record;
    }
  }

  private TallyClient() {}

  /**
   * Takes the nodes' addresses, and runs until its input ends, which it does with its parent. It
   * answers each byte of input with {@link #NO_CALL_HANGS}, once the calls that were open have
   * ended.
   */
  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(TallyClient::die);
    Fencepost fencepost = Fencepost.connect(arguments[0]);
    for (int i = 0; i < CALLERS; i++) {
      new Thread(() -> countForever(fencepost)).start();
    }
    // These wait for no answer, so new calls begin the moment that a freeze ends, as requests
    // would.
    var unused =
        Executors.newSingleThreadScheduledExecutor()
            .scheduleWithFixedDelay(
                () -> lookAtAll(fencepost), 0, LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    while (System.in.read() >= 0) {
      CompletableFuture<?>[] open = OPEN_CALLS.toArray(CompletableFuture<?>[]::new);
      var unusedToo =
          CompletableFuture.allOf(open).thenRun(() -> System.out.println(NO_CALL_HANGS));
    }
    System.exit(0);
  }

  /** A process that went on with fewer threads would check less, and nobody would know. */
  private static void die(Thread thread, Throwable bug) {
    try {
      System.out.println(thread.getName() + " died: " + Throwables.getStackTraceAsString(bug));
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /** Returns what ends the call. */
  private static Runnable beginCall() {
    CompletableFuture<Boolean> call = new CompletableFuture<>();
    OPEN_CALLS.add(call);
    return () -> call.complete(OPEN_CALLS.remove(call));
  }

  private static void countForever(Fencepost fencepost) {
    while (true) {
      String entity =
          Tally.COUNTERS.get(ThreadLocalRandom.current().nextInt(Tally.COUNTERS.size()));
      Runnable endCall = beginCall();
      try {
        System.out.println(addOne(fencepost, entity));
      } catch (FencepostException failed) {
        System.out.println("failed " + entity + ": " + failed.getMessage());
      }
      endCall.run();
    }
  }

  /** It dawdles under the lock, so that a freeze nearly always finds it holding one. */
  static TallyLine addOne(Fencepost fencepost, String entity) {
    long beganMicros = nowMicros();
    AtomicInteger count = new AtomicInteger();
    long version =
        fencepost
            .update(
                entity,
                record -> {
                  count.set(countIn(record) + 1);
                  LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MOST_THINKING_NANOS));
                  return Change.put(Tally.DATABASE, count.toString());
                })
            .version();
    return new TallyLine(Kind.SAVED, entity, count.get(), version, beganMicros, nowMicros());
  }

  /** By default a new call gets a preview, so only one that locks first can join a dead grant. */
  private static void lookAtAll(Fencepost fencepost) {
    for (String counter : Tally.COUNTERS) {
      look(fencepost, counter, Options.DEFAULTS);
      look(fencepost, counter, LOCK_FIRST);
    }
  }

  private static void look(Fencepost fencepost, String entity, Options options) {
    long beganMicros = nowMicros();
    boolean throwing = ThreadLocalRandom.current().nextBoolean();
    AtomicReference<EntityRecord> seen = new AtomicReference<>();
    Runnable endCall = beginCall();
    var answer =
        fencepost.updateAsync(
            entity,
            options,
            record -> {
              if (throwing) {
                throw new Declined(record);
              }
              seen.set(record);
              return Change.none();
            });
    var unused =
        answer.whenComplete(
            (result, failure) -> {
              if (failure == null) {
                print(
                    Kind.UNCHANGED,
                    entity,
                    requireNonNull(seen.get()),
                    result.version(),
                    beganMicros);
              } else if (failure instanceof Declined own) {
                print(Kind.THREW, entity, own.record, own.record.version(), beganMicros);
              } else {
                System.out.println("failed " + entity + ": " + failure.getMessage());
              }
              endCall.run();
            });
  }

  private static void print(
      Kind kind, String entity, EntityRecord seen, long version, long beganMicros) {
    System.out.println(
        new TallyLine(kind, entity, countIn(seen), version, beganMicros, nowMicros()));
  }

  private static int countIn(EntityRecord record) {
    return Integer.parseInt(record.part(Tally.DATABASE).orElse("0"));
  }
}
