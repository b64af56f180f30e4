package io.fencepost.node.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.Shard;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LateTokensTest implements Target {
  private static final long GUESS = 1_000;
  private static final Database LISTED =
      Database.newBuilder()
          .setId(1)
          .setName("lab")
          .setAddress("lab:1")
          .setImporting(true)
          .setTokensAbove(GUESS + Shard.FORGOTTEN_TOKENS)
          .build();

  private final List<Long> leaps = new ArrayList<>();
  private final List<ShardMark> marks = new ArrayList<>();
  private final LateTokens tokens =
      new LateTokens(
          any -> Optional.of(this),
          next -> completedFuture(leaps.add(grant(next).getTokensAbove())));
  private long highest = GUESS + 1;
  private boolean down;

  @Test
  void aGuessThatWasLowIsRaisedOnceTheDatabaseAnswers() {
    down = true;
    look();
    down = false;
    look();
    look();

    assertThat(leaps).containsExactly(highest + Shard.FORGOTTEN_TOKENS);
  }

  @Test
  void oneThatWasHighEnoughStays() {
    highest = GUESS;
    look();

    assertThat(leaps).isEmpty();
  }

  @Test
  void theClustersOwnTokensCauseNoLeap() {
    marks.add(ShardMark.getDefaultInstance());
    look();

    assertThat(leaps).isEmpty();
  }

  private void look() {
    tokens.look(List.of(LISTED));
  }

  private static Database grant(Database wish) {
    Charter charter = Charter.newBuilder().addDatabases(LISTED).build();
    return DatabaseChanges.grant(
            charter, PlacementChange.newBuilder().setReplaceDatabase(wish).build())
        .getDatabases(0);
  }

  @Override
  public CompletableFuture<List<ShardMark>> marks() {
    return down ? failedFuture(new IOException()) : completedFuture(marks);
  }

  @Override
  public CompletableFuture<Long> highestEarlierToken(long below) {
    return completedFuture(highest);
  }

  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<Finding>> check() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
