package io.fencepost.node.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordMemoryTest {
  private static final int CHUNKS = 4;
  private static final int PAGES_PER_CHUNK = Chunk.BYTES / Long.BYTES / Pages.LONGS;

  private volatile boolean machineHasMore = true;

  @AutoClose
  private final RecordMemory memory = new RecordMemory(CHUNKS * Chunk.BYTES, () -> machineHasMore);

  /** Knows what each of its keys must hold, if the cache still has it. */
  private final class User {
    final long[] tickets = new long[4_000];
    final long[] versions = new long[tickets.length];
    final SplittableRandom random;
    final long firstKey;

    User(int number) {
      random = new SplittableRandom(number);
      firstKey = (long) number * tickets.length;
    }

    void step() {
      int key = (int) (tickets.length * Math.pow(random.nextDouble(), 2));
      has(key);
      write(key);
    }

    void write(int key) {
      versions[key]++;
      tickets[key] =
          memory.cache.replace(
              tickets[key], firstKey + key, versions[key], Buffer.around(value(key)));
    }

    boolean has(int key) {
      Buffer read = new Buffer();
      long version = memory.cache.read(tickets[key], firstKey + key, 1, read);
      boolean isRight = version == versions[key] && Arrays.equals(read.take(), value(key));
      assertThat(version == 0 || isRight).as("the cached value is right").isTrue();
      return version != 0;
    }

    byte[] value(int key) {
      SplittableRandom content = new SplittableRandom((firstKey + key) << 32 | versions[key]);
      byte[] value = new byte[content.nextInt(content.nextInt(20) == 0 ? 140_000 : 1_000)];
      content.nextBytes(value);
      return value;
    }
  }

  @Test
  void aValueIsRightOrGoneWhileOthersEvictItTheIndexTakesItsMemoryAndAllIsClosed() {
    AtomicBoolean goOn = new AtomicBoolean(true);
    List<CompletableFuture<Void>> others = new ArrayList<>();
    for (User other : List.of(new User(1), new User(2))) {
      Runnable work =
          () -> {
            while (goOn.get()) {
              other.step();
            }
          };
      others.add(CompletableFuture.runAsync(work, it -> new Thread(it).start()));
    }
    try {
      User user = new User(0);
      List<int[]> taken = new ArrayList<>();
      for (int chunk = 0; chunk < CHUNKS - 1; chunk++) {
        IntStream.range(0, 20_000).forEach(step -> user.step());
        taken.add(memory.pages.take(PAGES_PER_CHUNK));
        assertThat(memory.takenBytes()).isEqualTo(CHUNKS * Chunk.BYTES);
      }
      IntStream.range(0, 5_000).forEach(step -> user.step());
      memory.close();
      IntStream.range(0, 5_000).forEach(step -> user.step());
      taken.forEach(this::checkZerosAndGiveBack);
    } finally {
      goOn.set(false);
      others.forEach(CompletableFuture::join);
    }
    assertThatThrownBy(() -> memory.pages.get(0)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void theCacheLeavesAloneWhatItHasGivenUp() {
    User user = new User(0);
    IntStream.range(0, 10).forEach(user::write);

    Chunk chunk = memory.cache.giveUpChunk().orElseThrow();

    assertThat(IntStream.range(0, 10))
        .as("a value in memory that was given up")
        .noneMatch(user::has);
    chunk.free();
  }

  @Test
  void whatFitsIsAllKeptHoweverOftenItIsWritten() {
    User user = new User(0);
    for (int write = 0; write < 50_000; write++) {
      user.write(write % 1_000);
    }
    assertThat(IntStream.range(0, 1_000))
        .allMatch(key -> user.has(key) || user.value(key).length > Cache.LARGEST_BYTES);
  }

  @Test
  void valuesThatAreReadOutlastAFloodOfOthers() {
    User busy = new User(0);
    IntStream.range(0, 100).forEach(busy::write);
    int[] kept = IntStream.range(0, 100).filter(busy::has).toArray();
    User first = new User(1);
    for (int flood = 1; flood < 40; flood++) {
      IntStream.range(0, 500).forEach((flood == 1 ? first : new User(flood))::write);
      assertThat(Arrays.stream(kept)).isNotEmpty().allMatch(busy::has);
    }
    assertThat(IntStream.range(0, 500)).noneMatch(first::has);
  }

  @Test
  void onAMachineThatIsShortOfMemoryOnlyTheIndexGrows() {
    machineHasMore = false;
    User user = new User(0);
    user.write(0);

    assertThat(user.has(0)).isFalse();
    assertThat(memory.takenBytes()).isZero();
    checkZerosAndGiveBack(memory.pages.take((CHUNKS + 1) * PAGES_PER_CHUNK));
  }

  @Test
  void otherProgramsOnTheMachineOrInTheContainerCountButCachedFilesDoNot(@TempDir Path root)
      throws IOException {
    Machine machine = new Machine(4_096_000, root);
    Files.writeString(
        Files.createDirectories(root.resolve("proc/self")).resolve("cgroup"), "0::/a\n");
    Path stat = Files.createDirectories(root.resolve("sys/fs/cgroup/a")).resolve("memory.stat");
    Files.writeString(stat, "anon 1000000\nfile 3000000\n");
    Files.writeString(root.resolve("proc/meminfo"), "MemFree: 1 kB\nMemAvailable:   2000 kB\n");
    assertThat(machine.hasMemoryToSpare()).isTrue();

    Files.writeString(stat, "anon 3500000\n");
    assertThat(machine.hasMemoryToSpare()).isFalse();

    Files.delete(stat);
    Files.writeString(root.resolve("proc/meminfo"), "MemAvailable:   900 kB\n");
    assertThat(machine.hasMemoryToSpare()).isFalse();
  }

  private void checkZerosAndGiveBack(int[] pages) {
    long bits = 0;
    for (int page : pages) {
      for (int each = 0; each < Pages.LONGS; each++) {
        bits |= memory.pages.get(Pages.address(page) + each);
      }
    }
    assertThat(bits).as("what was written to the index's pages").isZero();
    memory.pages.giveBack(pages);
  }
}
