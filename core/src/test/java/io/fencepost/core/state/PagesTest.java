package io.fencepost.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.port.MemoryTables;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueImage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagesTest {
  private final ApplyQueue queue =
      new ApplyQueue(
          new MemoryTables(),
          QueueImage.newBuilder().setDatabase(Database.newBuilder().setId(1)).build());

  @ParameterizedTest
  @ValueSource(ints = {0, Pages.SIZE - 1, Pages.SIZE, 2 * Pages.SIZE + 1})
  void eachItemOfAStoredListComesOnceEvenIfItIsDeletedOnTheWay(int count) {
    List<String> entities = IntStream.range(0, count).mapToObj(it -> "patient/" + it).toList();
    for (String entity : entities) {
      queue.backlog().park(ParkedChain.newBuilder().setEntity(entity).build());
      queue.givenUp().add(GiveUp.newBuilder().setEntity(entity).setToken(7).build());
      queue.fates().list(List.of(Loss.newBuilder().setEntity(entity).setThrough(3).build()));
    }

    assertThat(queue.backlog().allParkedChains()).hasSize(count).doesNotHaveDuplicates();
    assertThat(queue.givenUp().all()).hasSize(count).doesNotHaveDuplicates();
    assertThat(queue.repairNotes().allLosses()).hasSize(count).doesNotHaveDuplicates();

    assertThat(queue.backlog().unparkEach(entity -> true)).isEqualTo(count);
    queue.givenUp().drop(entity -> true);
    assertThat(queue.backlog().allParkedChains()).isEmpty();
    assertThat(queue.givenUp().all()).isEmpty();
  }
}
