package io.fencepost.raft;

import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Counters for experiments, printed each second. */
public final class Probe {
  static final Map<String, LongAdder> SUMS = new ConcurrentHashMap<>();
  static final Map<String, AtomicLong> MAXES = new ConcurrentHashMap<>();

  public static LongAdder sum(String name) { return SUMS.computeIfAbsent(name, n -> new LongAdder()); }
  public static void add(String name, long v) { sum(name).add(v); }
  public static void max(String name, long v) {
    AtomicLong m = MAXES.get(name);
    if (m == null) m = MAXES.computeIfAbsent(name, n -> new AtomicLong());
    if (v > m.get()) m.set(v);
  }

  static {
    String dir = System.getProperty("probe");
    if (dir != null) { Thread t = new Thread(() -> run(dir), "probe"); t.setDaemon(true); t.start(); }
  }

  static void run(String dir) {
    String cmd = System.getProperty("sun.java.command");
    String name = cmd.replaceAll(".*(node-[0-9]+).*", "$1");
    Map<String, long[]> last = new HashMap<>();
    while (true) try {
      Thread.sleep(1000 - System.currentTimeMillis() % 1000);
      StringBuilder out = new StringBuilder("" + (System.currentTimeMillis() + 100) / 1000);
      SUMS.forEach((k, v) -> out.append(" " + k + "=" + v.sumThenReset()));
      MAXES.forEach((k, v) -> out.append(" " + k + "=" + v.getAndSet(0)));
      Runtime r = Runtime.getRuntime();
      out.append(" Mheap=" + ((r.totalMemory() - r.freeMemory()) >> 20));
      Map<String, Long> cpu = new HashMap<>();
      for (String tid : new java.io.File("/proc/self/task").list()) try {
        String n = Files.readString(Path.of("/proc/self/task/" + tid + "/comm")).trim().replace(' ', '_');
        String[] s = Files.readString(Path.of("/proc/self/task/" + tid + "/schedstat")).trim().split(" ");
        long[] now = {Long.parseLong(s[0]), Long.parseLong(s[1])};
        long[] was = last.getOrDefault(tid, new long[2]);
        last.put(tid, now);
        if (n.startsWith("loop-")) cpu.merge("wait.loop", now[1] - was[1], Long::sum);
        cpu.merge("cpu." + (n.startsWith("loop-") ? n : n.replaceAll("[-#_:]*[0-9]+", "").replaceAll("-+$", "")), now[0] - was[0], Long::sum);
      } catch (Exception gone) {}
      cpu.forEach((k, v) -> { if (v > 2_000_000) out.append(" " + k + "=" + v); });
      Files.writeString(Path.of(dir, name + ".probe"), out + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (Exception e) { e.printStackTrace(); }
  }
}
