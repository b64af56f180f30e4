package io.fencepost.node.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedRunsTest {
  private final ArrayDeque<Runnable> thread = new ArrayDeque<>();
  private final SharedRuns<Integer> runs = new SharedRuns<>(thread::add);
  private final List<CompletableFuture<Integer>> answers = new ArrayList<>();

  @Test
  void thoseWhoCallDuringARunShareTheNext() {
    answers.add(
        runs.join(
            () -> {
              answers.add(runs.join(() -> 2));
              answers.add(runs.join(() -> 3));
              return 1;
            }));
    thread.remove().run();
    thread.remove().run();

    assertThat(thread).isEmpty();
    assertThat(answers).map(CompletableFuture::join).containsExactly(1, 2, 2);
  }
}
