package io.fencepost.core.state;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Settings;
import io.fencepost.core.courier.*;
import io.fencepost.core.port.*;
import io.fencepost.node.storage.*;
import io.fencepost.protocol.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/** An experiment. Drain FOLDER ENTRIES SECONDS: one courier drains an ordered backlog from a real store into a database that answers at once. */
public final class Drain {
  static long delivered;

  public static void main(String[] args) throws Exception {
    int entries = Integer.parseInt(args[1]);
    int entities = (int) (entries * 0.3);
    StateStore store = new StateStore(Path.of(args[0]), new Stores(4L << 30));
    QueueImage.Builder image = QueueImage.newBuilder().setDatabase(Database.newBuilder().setId(1).setName("d"));
    var ordered = QueueImage.getDescriptor().findFieldByName("ordered");
    if (ordered != null && !Boolean.getBoolean("unindexed")) image.setField(ordered, true);
    ApplyQueue queue = new ApplyQueue(store, image.build());
    Random random = new Random(1);
    long[] last = new long[entities];
    long start = System.nanoTime();
    for (int i = 1; i <= entries; i++) {
      int entity = (int) (entities * Math.pow(random.nextDouble(), 1 / 0.3));
      byte[] value = new byte[100 + random.nextInt(200)];
      random.nextBytes(value);
      queue.add("patient/" + (entity * 2654435761L % 1000000007), i, StepPart.newBuilder().setPrevious(last[entity]).setValue(ByteString.copyFrom(value)).build(), null, 1 + i / 4, 1 + i * 250L);
      last[entity] = i;
      if (i % 1000 == 0) {
        store.whenRoom().join();
        queue.replay(Progress.newBuilder().setShelveBelow(queue.line().end()).build());
      }
    }
    last = null;
    System.out.printf("filled %d in %.1f s%n", queue.backlogCount(), (System.nanoTime() - start) / 1e9);
    BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
    ExecutorService pool = Executors.newFixedThreadPool(2);
    Workers workers = new Workers() {
      public <T> void run(Supplier<T> work, Consumer<T> done) {
        pool.execute(() -> { T result = work.get(); inbox.add(() -> done.accept(result)); });
      }
    };
    long[] lastMicros = {0};
    Databases databases = new Databases() {
      public void offer(Database d, List<Write> writes, Consumer<List<Answer>> answered, Consumer<String> failed) {
        List<Answer> answers = new ArrayList<>();
        for (Write write : writes) {
          if (writes.get(0).getCommittedUs() == 0) { answers.add(Answer.newBuilder().setNeedsOrder(true).build()); continue; }
          if (!write.getEntity().equals("probe") && !write.getOnlyRehearsed()) {
            if (write.getToken() != ++delivered) throw new AssertionError(write.getToken() + " in place of " + delivered);
          }
          answers.add(Answer.newBuilder().setVerdict(Answer.Verdict.APPLIED).setToken(write.getToken()).build());
        }
        inbox.add(() -> answered.accept(answers));
      }
      public void read(Database d, List<String> e, boolean v, Consumer<List<HeldRow>> answered, Consumer<String> failed) {
        inbox.add(() -> failed.accept("unread"));
      }
    };
    long zero = System.nanoTime();
    ProgressLog log = new ProgressLog() {
      public void add(Progress p, Runnable replayed) { inbox.add(() -> { store.whenRoom().join(); queue.replay(p); replayed.run(); }); }
      public void add(QueueControl c, Runnable replayed) { throw new AssertionError(); }
      public long queueTimeMillis() { return entries / 4 + 5_000 + (System.nanoTime() - zero) / 1_000_000; }
      public long latencyNanos() { return 1_000_000; }
      public boolean mayLog(int format) { return true; }
    };
    Ports ports = new Ports(() -> System.nanoTime() - zero, System::currentTimeMillis, null, store, databases, workers, workers, null, () -> 1L << 40);
    Courier courier = new Courier(queue, HashRange.newBuilder().setUntil(KeyHash.SPACE).build(), entries + 1, Settings.DEFAULTS, ports, log, new FetchBudget(new Commons().join()));
    var threads = ManagementFactory.getThreadMXBean();
    var os = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long cpu = threads.getCurrentThreadCpuTime(), all = os.getProcessCpuTime(), tick = 0, show = 1, shown = 0, first = 0, heap = 0;
    long limit = Long.parseLong(args[2]) * 1_000_000_000L, step = limit / 20;
    StringBuilder rates = new StringBuilder();
    while (queue.count() > 0 && System.nanoTime() - zero < limit) {
      Runnable task = inbox.poll(1, TimeUnit.MILLISECONDS);
      if (task != null) task.run();
      long now = System.nanoTime() - zero;
      if (now > tick) { courier.tick(); tick = now + 2_000_000; }
      if (first == 0 && delivered > 0) first = now;
      if (now > show * step) { rates.append(' ').append((delivered - shown) * 1_000_000 / step); shown = delivered; show++; }
    }
    double seconds = (System.nanoTime() - zero) / 1e9;
    System.out.printf("%d delivered, %.0f/s, first after %.1f s; us an entry: shard's thread %.1f, process %.1f; thousands a second:%s%n", delivered, delivered / seconds, first / 1e9,
        (threads.getCurrentThreadCpuTime() - cpu) / 1e3 / delivered, (os.getProcessCpuTime() - all) / 1e3 / delivered, rates);
    System.gc();
    System.out.println("live heap " + (ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20) + " MB " + (courier.hasWork() ? "with work" : "at the end"));
    Runtime.getRuntime().halt(0);
  }
}
