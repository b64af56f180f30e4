package io.fencepost.cli.database;

import static io.fencepost.protocol.KeyHash.SPACE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapSharesTest {
  @ParameterizedTest
  @CsvSource({"150, 24, 150", "10, 6, 10", "2147483647, 7, 2147483647", "10, 24, 24"})
  void theSharesAddUpToTheCapUnlessAShardWouldGetNone(int cap, int shards, long sum) {
    assertThat(
            LongStream.range(0, shards)
                .map(
                    it ->
                        DatabaseCapCommand.shareOf(
                            cap, it * SPACE / shards, (it + 1) * SPACE / shards))
                .sum())
        .isEqualTo(sum);
  }
}
