package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.Shard;
import io.fencepost.protocol.Charter;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenSkipTest {
  @Test
  void leapsFromOneCeilingDifferAndPassTheHighestTokenOfAnyDatabase(@TempDir Path folder) {
    long ceiling = 10_000_000;
    long inDatabase = 3 * Shard.FORGOTTEN_TOKENS;
    new TokenSkip(new ShardFolder(folder)).owe(inDatabase);

    TokenSkip restarted = new TokenSkip(new ShardFolder(folder));
    assertThat(LongStream.generate(() -> ceiling + restarted.tokensAbove(ceiling)).limit(3))
        .doesNotHaveDuplicates()
        .allMatch(first -> first >= inDatabase + Shard.FORGOTTEN_TOKENS);
  }

  @Test
  void soDoThoseOfANewHistory(@TempDir Path folder) {
    long ceiling = 10_000_000;
    long inDatabase = 3 * Shard.FORGOTTEN_TOKENS;
    TokenSkip skip = new TokenSkip(new ShardFolder(folder));

    skip.adopt(Charter.newBuilder().setHighestToken(inDatabase).build());

    assertThat(LongStream.generate(() -> ceiling + skip.tokensForNewHistory(ceiling)).limit(3))
        .as("the first tokens")
        .doesNotHaveDuplicates()
        .allMatch(first -> first >= inDatabase + Shard.FORGOTTEN_TOKENS);
  }
}
