import com.google.protobuf.*;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.node.storage.StateStore;
import io.fencepost.protocol.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * One node's stores under uneven updates (Zipf 0.7) of two to four parts out of six, with
 * snapshots and without a log. A third of the updates read first, as on a node that leads a third
 * of the shards, and each read is checked. It runs on earlier versions too.
 *
 * <p>StoreBench DIR SHARDS ENTITIES PART_BYTES UPDATES_A_SECOND SECONDS MEMORY_MIB [LARGE_BYTES]
 */
final class StoreBench {
  static final ByteString VALUES = ByteString.copyFromUtf8("abcdefgh".repeat(1 << 18));
  static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final SplittableRandom RANDOM = new SplittableRandom(1);
  static Object shared;
  static int partBytes, largeBytes;

  public static void main(String[] a) throws Exception {
    Path dir = Files.createDirectories(Path.of(a[0]));
    int[] n = Arrays.stream(a).skip(1).mapToInt(Integer::parseInt).toArray();
    int shards = n[0], entities = n[1], rate = n[3], seconds = n[4];
    partBytes = n[2];
    largeBytes = n.length > 6 ? n[6] : 0;
    java.lang.reflect.Method room = null;
    try {
      shared = Class.forName("io.fencepost.node.storage.Stores").getConstructor(long.class).newInstance((long) n[5] << 20);
      room = StateStore.class.getMethod("whenRoom");
    } catch (ClassNotFoundException earlierVersion) {
    }
    open(dir.resolve("warm")).close();
    footprint("before", dir);
    StateStore[] stores = new StateStore[shards];
    ShardImage[] images = new ShardImage[shards];
    long began = System.nanoTime();
    for (int i = 0; i < shards; i++) stores[i] = open(dir.resolve("s" + i));
    footprint("opened in " + (System.nanoTime() - began) / 1_000_000 + " ms", dir);
    for (int i = 0; i < shards; i++) {
      ShardImage image = images[i] = ShardImage.newBuilder().setRange(HashRange.newBuilder()
          .setFrom(((long) i * KeyHash.SPACE + shards - 1) / shards).setUntil(((i + 1L) * KeyHash.SPACE + shards - 1) / shards)).build();
      Path snapshot = Files.createDirectory(dir.resolve("snapshot" + (i - shards)));
      stores[i].beginSnapshot(() -> image, snapshot).run();
      stores[i].load(snapshot);
    }
    double idle = micros(".*");
    Thread.sleep(2000);
    footprint("loaded, idle at %.1f ms/s".formatted((micros(".*") - idle) / 2e3), dir);
    int[] versions = new int[entities];
    int version = 0;
    for (int id = 0; id < entities; id++) {
      StateStore store = stores[(int) (KeyHash.of("patient/" + id) * shards >> 32)];
      if (room != null) ((CompletableFuture<?>) room.invoke(store)).join();
      store.amend(key(id), 0, versions[id] = ++version, change(version, 6), StoreBench::fold);
    }
    CompletableFuture<?> saving = CompletableFuture.allOf();
    long logged = 0, snapshots = 0;
    for (int third = 0; third < 3 && seconds > 0; third++) {
      double writers = micros("record-writer.*"), cleaners = micros("record-clean.*");
      long written = io("wchar"), calls = io("syscr") + io("syscw"), allocated = allocatedByOthers();
      long count = 0, amending = 0, reading = 0, reads = 0, due = began = System.nanoTime();
      for (; count < (long) rate * seconds / 3; count += 60) {
        LockSupport.parkNanos((due += 60_000_000_000L / rate) - System.nanoTime());
        int[] ids = new int[60], bases = new int[60], before = new int[60];
        byte[][] keys = new byte[60][], changes = new byte[60][], read = new byte[20][];
        StateStore[] of = new StateStore[60];
        for (int i = 0; i < 60; i++) before[i] = versions[ids[i] = draw(entities)];
        for (int i = 0; i < 60; i++) {
          keys[i] = key(ids[i]);
          of[i] = stores[(int) (KeyHash.of("patient/" + ids[i]) * shards >> 32)];
          bases[i] = versions[ids[i]];
          changes[i] = change(versions[ids[i]] = ++version, RANDOM.nextInt(2, 5));
          logged += changes[i].length + 100;
        }
        if (room != null) ((CompletableFuture<?>) room.invoke(of[0])).join();
        of[0].beginEntry(version);
        long own = THREADS.getCurrentThreadAllocatedBytes(), first = THREADS.getCurrentThreadCpuTime();
        for (int i = 0; i < 20; i++) read[i] = of[i].get(Table.RECORDS, keys[i]);
        long second = THREADS.getCurrentThreadCpuTime();
        for (int i = 0; i < 60; i++) {
          if (!of[i].amend(keys[i], bases[i], version - 59 + i, changes[i], StoreBench::fold)) throw new AssertionError();
        }
        amending += THREADS.getCurrentThreadCpuTime() - second;
        reading += second - first;
        reads += 20;
        allocated -= THREADS.getCurrentThreadAllocatedBytes() - own;
        for (int i = 0; i < 20; i++) check(read[i], before[i]);
        if (logged > Math.max(4 << 20, entities * 36L * partBytes / 255 * 3 / shards) && saving.isDone()) {
          saving.join();
          logged = 0;
          int shard = (int) (snapshots % shards);
          Path old = dir.resolve("snapshot" + (snapshots - shards));
          Runnable rest = stores[shard].beginSnapshot(() -> images[shard], Files.createDirectory(dir.resolve("snapshot" + snapshots++)));
          saving = CompletableFuture.runAsync(rest).thenRun(() -> Arrays.stream(old.toFile().listFiles()).forEach(java.io.File::delete));
        }
      }
      calls = io("syscr") + io("syscw") - calls;
      System.out.printf("%6.0f/s | an update: amend %.2f, writers %.2f, cleaners %.2f us; written %d B, calls %.2f, allocated %d B | a read %.2f us | ",
          count * 1e9 / (System.nanoTime() - began), amending / 1e3 / count, (micros("record-writer.*") - writers) / count,
          (micros("record-clean.*") - cleaners) / count, (io("wchar") - written) / count, calls / (double) count,
          (allocatedByOthers() - allocated) / count, reading / 1e3 / reads);
      footprint("", dir);
    }
    Runtime.getRuntime().exit(0);
  }

  static StateStore open(Path folder) throws Exception {
    return shared == null
        ? StateStore.class.getConstructor(Path.class).newInstance(folder)
        : StateStore.class.getConstructor(Path.class, shared.getClass()).newInstance(folder, shared);
  }

  static byte[] key(int id) { return ("patient/" + id).getBytes(); }

  static int draw(int n) {
    double low = Math.pow(0.5, 0.3), high = Math.pow(n + 0.5, 0.3);
    return (int) (Math.round(Math.pow(low + RANDOM.nextDouble() * (high - low), 1 / 0.3)) * 2_654_435_761L % n);
  }

  static ByteString value(long token, int database) {
    int mixed = (int) ((token * 7 + database) * 0x9E3779B97F4A7C15L >>> 40);
    return VALUES.substring(mixed % 8, mixed % 8 + (database == 7 ? largeBytes : partBytes * 6 / 10 + mixed % (partBytes * 8 / 10)));
  }

  /** With LARGE_BYTES, a seventh part is written at first and by one update in 200. */
  static byte[] change(long version, int parts) {
    StoredRecord.Builder change = StoredRecord.newBuilder().setVersion(version);
    int large = largeBytes > 0 && (parts == 6 || RANDOM.nextInt(200) == 0) ? 1 : 0;
    for (int i = 0, first = RANDOM.nextInt(6), step = RANDOM.nextBoolean() ? 1 : 5; i < parts + large; i++) {
      int database = i == parts ? 7 : 1 + (first + i * step) % 6;
      change.addParts(StoredPart.newBuilder().setDatabase(database).setToken(version).setValue(value(version, database)));
    }
    return change.build().toByteArray();
  }

  static void check(byte[] joined, long version) {
    StoredRecord record = latest(joined);
    boolean right = record.getVersion() == version && record.getPartsCount() == (largeBytes > 0 ? 7 : 6);
    for (StoredPart part : record.getPartsList()) {
      right &= part.getValue().asReadOnlyByteBuffer().equals(value(part.getToken(), part.getDatabase()).asReadOnlyByteBuffer());
    }
    if (!right) throw new AssertionError("wrong record");
  }

  static StoredRecord latest(byte[] joined) {
    try {
      CodedInputStream in = UnsafeByteOperations.unsafeWrap(joined).newCodedInput();
      in.enableAliasing(true);
      return RecordDraft.withoutReplacedParts(StoredRecord.parseFrom(in));
    } catch (java.io.IOException e) { throw new IllegalStateException(e); }
  }

  static byte[] fold(byte[] joined) { return latest(joined).toByteArray(); }

  static long allocatedByOthers() {
    return Arrays.stream(THREADS.getThreadAllocatedBytes(THREADS.getAllThreadIds())).sum() - THREADS.getCurrentThreadAllocatedBytes();
  }

  static void footprint(String when, Path dir) throws Exception {
    System.gc();
    String disk = new String(new ProcessBuilder("du", "-sm", dir.toString()).redirectError(ProcessBuilder.Redirect.DISCARD).start().getInputStream().readAllBytes());
    System.out.printf("%s threads %d, files %d, heap %d, resident %d, disk %s MiB%n", when, field("status", "Threads"), new java.io.File("/proc/self/fd").list().length,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20, field("status", "VmRSS") >> 10, disk.split("\t")[0]);
  }

  static double micros(String names) throws Exception {
    double sum = 0;
    for (java.io.File task : new java.io.File("/proc/self/task").listFiles()) {
      try {
        String name = Files.readString(task.toPath().resolve("comm")).strip();
        if (name.matches("(?!java|.*Compiler)" + names)) sum += Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]) / 1e3;
      } catch (java.io.IOException ended) {
      }
    }
    return sum;
  }

  static long io(String name) throws Exception { return field("io", name); }

  static long field(String file, String name) throws Exception {
    return Files.readAllLines(Path.of("/proc/self", file)).stream().filter(it -> it.startsWith(name + ":")).mapToLong(it -> Long.parseLong(it.split("\\s+")[1])).sum();
  }
}
