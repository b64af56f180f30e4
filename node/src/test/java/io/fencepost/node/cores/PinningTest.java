package io.fencepost.node.cores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PinningTest {
  private static final Pattern URGENT = Pattern.compile("urgent-");
  private static final String COLLECTOR = "GC Thread#";

  private final CoreSet all = CoreSet.allowed();
  private final CoreSet first = all.slice(0, 1);

  @Test
  void anUrgentThreadGetsTheReservedCoreAndAllOthersLeaveItUntilTheEnd() throws Exception {
    assumeTrue(all.size() > 1);
    ExecutorService urgent = Executors.newSingleThreadExecutor(it -> new Thread(it, "urgent-1"));
    try {
      assertThat(urgent.submit(CoreSet::allowed).get()).isEqualTo(all);
      try (Pinning pinning = new Pinning(URGENT, first, all)) {
        pinning.start();
        assertThat(CoreSet.allowed()).isEqualTo(all.without(first));
        assertThat(urgent.submit(CoreSet::allowed).get()).isEqualTo(first);
      }
      assertThat(urgent.submit(CoreSet::allowed).get()).isEqualTo(all);
      assertThat(CoreSet.allowed()).isEqualTo(all);
    } finally {
      urgent.shutdown();
    }
  }

  @Test
  void eachReservedCoreTakesOneThreadOfTheCollector() throws Exception {
    assumeTrue(all.size() > 1);
    // The JVM's own collector may have no such threads.
    ExecutorService collector = Executors.newFixedThreadPool(2, it -> new Thread(it, COLLECTOR));
    try (Pinning pinning = new Pinning(URGENT, first, all)) {
      collector.submit(() -> {}).get();
      collector.submit(() -> {}).get();
      pinning.start();
      assertThat(ThreadSample.ofAll())
          .filteredOn(thread -> thread.name().startsWith(COLLECTOR))
          .map(PinningTest::coresOf)
          .containsOnly(first, all.without(first))
          .containsOnlyOnce(first);
    } finally {
      collector.shutdown();
    }
  }

  @Test
  void aThreadThatFillsTheSharedCoresMayBorrowTheReserved() {
    assumeTrue(all.size() > 1);
    try (Pinning pinning = new Pinning(URGENT, first, all.slice(1, 1))) {
      pinning.start();
      long untilNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      while (CoreSet.allowed().size() == 1 && System.nanoTime() < untilNanos) {
        Thread.onSpinWait();
      }
      assertThat(CoreSet.allowed()).isEqualTo(all.slice(0, 2));
    }
  }

  @Test
  void aStartingNodeUsesItsReservedCoresForAllItsWork() {
    assumeTrue(all.size() > 1);
    try (Pinning pinning = new Pinning(URGENT, first, all)) {
      pinning.startLending();
      assertThat(CoreSet.allowed()).isEqualTo(all);
    }
  }

  @Test
  void coresThatAreNotToBeHadAreRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Pinning(URGENT, CoreSet.parse("1023"), all))
        .withMessage("This process may not use the cores 1023.");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Pinning(URGENT, all, all))
        .withMessageStartingWith("Leave at least one");
    assertThat(CoreSet.allowed()).isEqualTo(all);
  }

  @Test
  void aListIsReadAsTasksetReadsIt() {
    assertThat(CoreSet.parse("8, 0-2,1").numbers()).containsExactly(0, 1, 2, 8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "3-1", "1,", "-1", "0-5000"})
  void aWrongListIsRefused(String list) {
    assertThatIllegalArgumentException().isThrownBy(() -> CoreSet.parse(list));
  }

  private static CoreSet coresOf(ThreadSample thread) throws IOException {
    String status = Files.readString(Path.of("/proc/self/task/" + thread.id() + "/status"));
    return CoreSet.parse(status.replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1"));
  }
}
