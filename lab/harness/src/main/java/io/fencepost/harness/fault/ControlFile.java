package io.fencepost.harness.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;

/** Steers the shim in one process, through memory they share: {@code struct control} of shim.h. */
final class ControlFile {
  /** In the order of the struct. */
  enum Dial {
    WALL_OFFSET_NANOS,
    CLOCK_SPEED_PERCENT,
    CLOCK_RIGHTED_NANOS,
    DISK_FULL,
    FREE_BYTES,
    WRITES_REFUSED,
    WRITES_HANG,
    SYNCS_HANG,
    SYNCS_FAIL,
    SYNC_DELAY_MILLIS,
    CRASH_COUNTDOWN,
    LISTEN_ASIDE
  }

  private static final int PATH_BYTES = 1024;
  private static final int CRASH_PATTERN = Dial.values().length * Long.BYTES;
  private static final int FULL_PATTERN = CRASH_PATTERN + PATH_BYTES;
  private static final int DATA_FOLDER = FULL_PATTERN + PATH_BYTES;
  private static final int UNDO_FOLDER = DATA_FOLDER + PATH_BYTES;
  private static final int DETOURS = UNDO_FOLDER + PATH_BYTES;
  private static final int SIZE = DETOURS + 65_536 * Short.BYTES;

  private final Path path;
  private final ByteBuffer memory;

  ControlFile(Path path) throws IOException {
    this.path = path.toAbsolutePath();
    try (FileChannel file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE)) {
      memory = file.map(FileChannel.MapMode.READ_WRITE, 0, SIZE).order(ByteOrder.nativeOrder());
    }
  }

  Path path() {
    return path;
  }

  synchronized void add(Dial dial, long amount) {
    set(dial, get(dial) + amount);
  }

  synchronized long get(Dial dial) {
    VarHandle.fullFence();
    return memory.getLong(dial.ordinal() * Long.BYTES);
  }

  synchronized void set(Dial dial, long value) {
    VarHandle.fullFence();
    memory.putLong(dial.ordinal() * Long.BYTES, value);
    VarHandle.fullFence();
  }

  synchronized void setCrashPattern(String glob) {
    putText(CRASH_PATTERN, glob);
  }

  synchronized void setFullPattern(String glob) {
    putText(FULL_PATTERN, glob);
  }

  /** Takes effect safely only while the process is down. */
  synchronized void watchDisk(Path data, Path undo) throws IOException {
    putText(DATA_FOLDER, data.toRealPath() + "/");
    putText(UNDO_FOLDER, undo.toRealPath().toString());
  }

  /** New connections to {@code port} go to {@code detour} instead. */
  synchronized void detour(int port, int detour) {
    memory.putShort(DETOURS + port * Short.BYTES, (short) detour);
    VarHandle.fullFence();
  }

  private void putText(int offset, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length >= PATH_BYTES) {
      throw new IllegalArgumentException("use a folder with a shorter path than " + text);
    }
    memory.put(offset, Arrays.copyOf(bytes, PATH_BYTES));
  }
}
