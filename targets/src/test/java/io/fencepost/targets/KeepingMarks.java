package io.fencepost.targets;

import static io.fencepost.targets.Ownership.assertApplies;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.NamedReign;
import io.fencepost.protocol.ShardMark;
import io.fencepost.targets.jdbc.Offers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How every kind of target keeps the shards' marks. */
public interface KeepingMarks {
  /** Always to the same fence, which is empty when a test begins. */
  Target connectAs(FenceOwner owner);

  @Test
  default void aMarkIsReplacedOnlyByOneWhoHasSeenIt() {
    Target target = used(new Owner(7, 1));
    assertThat(put(target, mark(0, 1))).containsExactly(mark(0, 1));
    assertThat(put(target, mark(70_000, 1))).containsExactly(mark(0, 1), mark(70_000, 1));

    assertThat(put(target, mark(0, 2))).contains(mark(0, 1));
    assertThat(replace(target, mark(0, 9), mark(0, 2))).contains(mark(0, 1));
    assertThat(replace(target, mark(0, 1), mark(0, 2))).contains(mark(0, 2));

    assertThat(connectAs(new Owner(7, 1)).marks().join())
        .containsExactly(mark(0, 2), mark(70_000, 1));
  }

  @Test
  default void aLeaderLearnsThatTheMarkWhichItSawIsGone() {
    assertThat(replace(used(new Owner(7, 1)), mark(0, 1), mark(0, 2))).isEmpty();
  }

  @Test
  default void aMarkStillSaysThatItsShardWasIdle() {
    ShardMark idle = mark(0, 1).toBuilder().setIdleSince(-3).build();
    put(used(new Owner(7, 1)), idle);

    assertThat(connectAs(new Owner(7, 1)).marks().join()).containsExactly(idle);
  }

  @Test
  default void ofRivalsThatHaveSeenTheSameMarkOneWins() {
    used(new Owner(7, 1));
    List<Target> nodes = IntStream.range(0, 4).mapToObj(it -> connectAs(new Owner(7, 1))).toList();
    MarkChange.Builder change = MarkChange.newBuilder();
    for (int round = 0; round < 10; round++) {
      int first = round * nodes.size();
      List<CompletableFuture<List<ShardMark>>> calls =
          IntStream.range(0, nodes.size())
              .mapToObj(
                  it -> {
                    MarkChange own = change.setNext(mark(0, first + it)).build();
                    return Offers.insist(() -> nodes.get(it).mark(own, true));
                  })
              .toList();

      assertThat(calls.stream().map(CompletableFuture::join).distinct()).hasSize(1);
      change.setSeen(calls.get(0).join().get(0));
    }
  }

  @Test
  default void aMarkThatNoBatchWaitsForStampsNothing() {
    Target target = connectAs(new Owner(7, 1));

    assertThat(target.marks().join()).isEmpty();
    assertThat(target.mark(MarkChange.newBuilder().setNext(mark(0, 1)).build(), false).join())
        .isEmpty();

    used(new Owner(8, 1));
  }

  @Test
  default void aPausedDatabaseTakesNoMarkUntilItIsResumed() {
    Owner owner = new Owner(7, 1);
    Target deposed = used(owner);
    MarkChange change = MarkChange.newBuilder().setNext(mark(0, 1)).build();
    owner.paused = true;
    connectAs(owner).markPause().join();

    assertThatThrownBy(() -> deposed.mark(change, true).join()).hasMessageContaining("paused");
    assertThat(deposed.mark(change, false).join()).isEmpty();

    owner.paused = false;
    assertThat(deposed.mark(change, false).join()).containsExactly(mark(0, 1));
  }

  @Test
  default void theMarksOfAClusterSayNothingToOneThatTakesOver() {
    Target first = used(new Owner(7, 1));
    put(first, mark(0, 5));
    put(first, mark(1, 5));
    Owner heir = new Owner(8, 1);
    heir.adoptsTokens = true;
    Target second = connectAs(heir);
    second.takeOver();

    assertThat(second.marks().join()).isEmpty();
    assertThat(put(second, mark(0, 1))).containsExactly(mark(0, 1));
    assertThatThrownBy(() -> put(first, mark(0, 6))).hasMessageContaining("belongs to another");
  }

  @Test
  default void aClusterLearnsFromItsMarksThatAnotherHasTakenOverButNotFromAPause() {
    Owner owner = new Owner(7, 1);
    Target first = used(owner);
    MarkChange change = MarkChange.newBuilder().setNext(mark(0, 1)).build();
    owner.paused = true;
    connectAs(owner).markPause().join();
    first.mark(change, false).join();
    assertThat(first.markMetAnothersStamp()).isFalse();

    owner.paused = false;
    Owner heir = new Owner(8, 1);
    heir.adoptsTokens = true;
    connectAs(heir).takeOver();
    first.mark(change, false).join();
    assertThat(first.markMetAnothersStamp()).isTrue();

    owner.adoptsTokens = true;
    connectAs(owner).takeOver();
    assertThat(put(first, mark(0, 1))).containsExactly(mark(0, 1));
    assertThat(first.markMetAnothersStamp()).isFalse();
  }

  private Target used(Owner owner) {
    Target target = connectAs(owner);
    assertApplies(target, write("a", 1, 0));
    return target;
  }

  static List<ShardMark> put(Target target, ShardMark next) {
    return target.mark(MarkChange.newBuilder().setNext(next).build(), true).join();
  }

  static List<ShardMark> replace(Target target, ShardMark seen, ShardMark next) {
    return target.mark(MarkChange.newBuilder().setSeen(seen).setNext(next).build(), true).join();
  }

  static ShardMark mark(int shard, long entries) {
    return ShardMark.newBuilder()
        .setShard(shard)
        .setRange(HashRange.newBuilder().setFrom(2).setUntil(1L << 32))
        .setHistory(1L << 51)
        .setReign(
            NamedReign.newBuilder().setNumber(3).setName(Long.MIN_VALUE + 1).setEntries(entries))
        .setTerm(4)
        .setDatabase(5)
        .setIndex(entries + 100)
        .build();
  }
}
