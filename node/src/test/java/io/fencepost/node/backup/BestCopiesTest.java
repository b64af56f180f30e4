package io.fencepost.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.node.backup.BestCopies.Copy;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.protocol.ShardLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Shard 0 had the keys up to 100. It gave those from 50 to shard 1, and that those from 75 to 2.
 */
final class BestCopiesTest {
  private static final Copy UNSPLIT = copy("a", 0, 10, 0, 100);
  private static final Charter ALL_ON_A = charter("a");

  @Test
  void aParentFromBeforeASplitDoesNotStandInForAChild() {
    assertThatThrownBy(() -> choose(ALL_ON_A, UNSPLIT, copy("b", 0, 20, 0, 50)))
        .hasMessageContaining("these shards: 1 [a, b], 2 [a, b].");
    assertThatThrownBy(() -> choose(ALL_ON_A, UNSPLIT, copy("b", 1, 5, 50, 75)))
        .hasMessageContaining("these shards: 2 [a, b].");
    assertThatThrownBy(() -> choose(charter("c"), UNSPLIT))
        .hasMessageContaining("these shards: 2 [c, b].");
  }

  @Test
  void itStillCountsForTheKeysThatItKept() {
    assertThat(choose(ALL_ON_A, UNSPLIT, copy("b", 1, 5, 50, 75), copy("b", 2, 5, 75, 100)))
        .containsExactly("[a0] until 50", "[b1] until 75", "[b2] until 100");
  }

  @Test
  void aSoleSurvivorThatHadOnlyHeardOfTheSplitsCountsForAll() {
    assertThat(choose(ALL_ON_A, UNSPLIT)).containsExactly("[a0] until 100");
  }

  @Test
  void aSplitThatOnlyAWorseCopyHasMadeDoesNotCount() {
    assertThat(choose(ALL_ON_A, UNSPLIT, copy("b", 0, 9, 0, 50))).containsExactly("[a0] until 100");
  }

  private static List<String> choose(Charter charter, Copy... copies) {
    return BestCopies.among(List.of(copies), charter).stream()
        .map(piece -> piece.files().keySet() + " until " + piece.range().getUntil())
        .toList();
  }

  private static Charter charter(String holderOfLast) {
    return Charter.newBuilder()
        .addShards(layout(0, 0, 50, "a"))
        .addShards(layout(1, 50, 75, "a"))
        .addShards(layout(2, 75, 100, holderOfLast))
        .build();
  }

  private static ShardLayout.Builder layout(int id, long from, long until, String holder) {
    return ShardLayout.newBuilder()
        .setId(id)
        .setRange(range(from, until))
        .addAllReplicas(List.of(holder, "b"));
  }

  private static Copy copy(String holder, int group, long index, long from, long until) {
    SalvagedCopy.Builder rank =
        SalvagedCopy.newBuilder().setHolder(holder).setGroup(group).setRange(range(from, until));
    rank.getSourceBuilder().setGroup(group).setTerm(1).setIndex(index);
    return new Copy(rank.build(), Map.of(holder + group, Path.of("")));
  }

  private static HashRange range(long from, long until) {
    return HashRange.newBuilder().setFrom(from).setUntil(until).build();
  }
}
