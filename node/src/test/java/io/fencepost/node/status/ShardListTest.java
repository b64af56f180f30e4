package io.fencepost.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardListTest {
  @ParameterizedTest
  @CsvSource({"1, '[0]'", "6, '[0, 1, 2, 3, 4, 5]'", "192, '[0, 1, 2, 3, 4, 5 and 186 more]'"})
  void onlyTheFirstFewAreNamed(int shards, String expected) {
    assertThat(ShardList.of(IntStream.range(0, shards).boxed().toList())).isEqualTo(expected);
  }
}
