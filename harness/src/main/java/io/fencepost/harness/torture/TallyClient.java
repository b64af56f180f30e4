package io.fencepost.harness.torture;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.FencepostException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * An application server in a process of its own, which torture can freeze and kill. It adds one to
 * counters, and prints "saved ENTITY COUNT VERSION" for each update that was acknowledged.
 */
public final class TallyClient {
  static final String SAVED = "saved";

  private static final int CALLERS = 4;
  private static final long MOST_THINKING_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private TallyClient() {}

  /** Takes the nodes' addresses, and runs until its input ends, which it does with its parent. */
  public static void main(String[] arguments) throws IOException {
    Fencepost fencepost = Fencepost.connect(arguments[0]);
    for (int i = 0; i < CALLERS; i++) {
      new Thread(() -> countForever(fencepost)).start();
    }
    System.in.transferTo(OutputStream.nullOutputStream());
    System.exit(0);
  }

  private static void countForever(Fencepost fencepost) {
    while (true) {
      String entity =
          Tally.COUNTERS.get(ThreadLocalRandom.current().nextInt(Tally.COUNTERS.size()));
      try {
        System.out.println(addOne(fencepost, entity));
      } catch (FencepostException failed) {
        System.out.println("failed " + entity + ": " + failed.getMessage());
      }
    }
  }

  /** It dawdles under the lock, so that a freeze nearly always finds it holding one. */
  static String addOne(Fencepost fencepost, String entity) {
    AtomicLong count = new AtomicLong();
    long version =
        fencepost
            .update(
                entity,
                record -> {
                  count.set(Long.parseLong(record.part(Tally.DATABASE).orElse("0")) + 1);
                  LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MOST_THINKING_NANOS));
                  return Change.put(Tally.DATABASE, count.toString());
                })
            .version();
    return String.join(" ", SAVED, entity, count.toString(), Long.toString(version));
  }
}
