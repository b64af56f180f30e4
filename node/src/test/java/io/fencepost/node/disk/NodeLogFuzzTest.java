package io.fencepost.node.disk;

import static io.fencepost.node.disk.LocalDisk.entry;
import static io.fencepost.node.disk.LocalDisk.state;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.raft.log.DamagedLogException;
import io.fencepost.raft.log.LogSettings;
import io.fencepost.raft.log.NodeLog;
import io.fencepost.raft.log.SegmentedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The input is a list of harms to a log's two segments. It brings no bytes of its own, since Jazzer
 * would give those the right checksum.
 */
class NodeLogFuzzTest {
  private static final LogSettings SETTINGS = new LogSettings(4 << 10, 1 << 10);
  private static final List<Integer> GROUPS = List.of(0, 1);
  private static final int LAST_INDEX = 5;
  private static final int HARM_BYTES = 6;
  private static final Map<Path, byte[]> SOUND = new TreeMap<>();

  @TempDir static Path folder;

  @BeforeAll
  static void write() throws IOException {
    try (NodeLog log = open(1)) {
      for (int index = 1; index <= LAST_INDEX; index++) {
        for (int group : GROUPS) {
          log.append(group, index == 1 ? state(1, 1) : entry(group, index));
          log.flush();
        }
      }
    }
    for (Path file : MoreFiles.listFiles(folder)) {
      SOUND.put(file, Files.readAllBytes(file));
    }
    assertThat(segments()).hasSize(2);
  }

  static Stream<byte[]> seeds() {
    Random random = new Random(1);
    return IntStream.range(0, 30)
        .mapToObj(
            seed -> {
              byte[] harms = new byte[seed % 4 * HARM_BYTES];
              random.nextBytes(harms);
              return harms;
            });
  }

  /** Only harm to both copies of the last batch can make the log end early, as an old disk does. */
  @MethodSource("seeds")
  @FuzzTest
  void aLogHoldsOnlyWhatWasWrittenOrIsCalledDamaged(byte[] harms) throws IOException {
    restoreWith(ByteBuffer.wrap(harms));
    try (NodeLog log = open(2)) {
      for (int group : GROUPS) {
        if (!log.recovered().isDamaged(group)) {
          long last = requireNonNull(log.recovered().replicas().get(group)).last().index();
          assertThat(last)
              .isBetween(harms.length < 2 * HARM_BYTES ? LAST_INDEX : 3L, (long) LAST_INDEX);
          for (long index = 2; index <= last; index++) {
            assertThat(log.read(group, index, 1)).containsExactly(entry(group, index));
          }
        }
      }
    } catch (DamagedLogException refused) {
      assertThat(harms).hasSizeGreaterThanOrEqualTo(HARM_BYTES);
    }
  }

  private static void restoreWith(ByteBuffer harms) throws IOException {
    Map<Path, byte[]> files = new TreeMap<>(SOUND);
    while (harms.remaining() >= HARM_BYTES) {
      int choice = Byte.toUnsignedInt(harms.get());
      files.computeIfPresent(
          segments().get(choice % 2), (file, bytes) -> harm(bytes.clone(), choice / 2, harms));
    }
    MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    for (Map.Entry<Path, byte[]> file : files.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }

  /** Flips bits, misdirects a write, or cuts the file short. */
  private static byte[] harm(byte[] bytes, int kind, ByteBuffer details) {
    int at = details.getChar() % bytes.length;
    int from = details.getChar() % bytes.length;
    byte amount = details.get();
    switch (kind % 4) {
      case 0, 1 -> bytes[at] ^= amount;
      case 2 ->
          System.arraycopy(
              bytes,
              from,
              bytes,
              at,
              Math.min(Byte.toUnsignedInt(amount), bytes.length - Math.max(at, from)));
      default -> {
        return Arrays.copyOf(bytes, at + 1);
      }
    }
    return bytes;
  }

  private static List<Path> segments() {
    return SOUND.keySet().stream().filter(it -> it.toString().endsWith(".segment")).toList();
  }

  private static NodeLog open(long seed) throws IOException {
    return SegmentedLog.open(new FileDisk(folder), SETTINGS, new Random(seed)::nextLong);
  }
}
