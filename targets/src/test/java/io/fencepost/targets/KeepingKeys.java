package io.fencepost.targets;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.Ownership.assertApplies;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.RepairTrace.Run;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How every kind of target keeps the traces of idempotency keys. */
public interface KeepingKeys {
  /** Always to the same fence, which is empty when a test begins. */
  Target connectAs(FenceOwner owner);

  @Test
  default void anHeirLearnsOfJustTheKeysThatWereApplied() {
    Target first = connectAs(new Owner(7, 1));
    assertApplies(first, keyed(1));
    first.apply(List.of(keyed(2).toBuilder().setToken(9).setPrevious(8).build())).join();
    Owner heir = new Owner(8, 1);
    heir.adoptsTokens = true;
    Target second = connectAs(heir);
    second.takeOver();

    assertThat(mayHaveHad(second, 1, 2, 3)).containsExactly(true, false, false);
  }

  @Test
  default void thousandsOfKeysFromRivalBatchesAreAllKeptAndPassForNoMarks() {
    Target target = connectAs(new Owner(7, 1));
    assertApplies(target, keyed(0));
    List<Write> writes = IntStream.range(1, 4_000).mapToObj(KeepingKeys::keyed).toList();
    Lists.partition(writes, 500).parallelStream().forEach(batch -> applyAll(target, batch));

    assertThat(mayHaveHad(target, IntStream.range(0, 4_000).toArray())).containsOnly(true);
    assertThat(mayHaveHad(target, IntStream.range(4_000, 5_000).toArray())).containsOnly(false);
    assertThat(target.marks().join()).isEmpty();
  }

  @Test
  default void aFenceThatHadTokensBeforeItKeptKeysMayHaveHadAny() {
    assertApplies(connectAs(() -> Usage.NEW), write("a", 1, 0));
    Owner old = new Owner(7, 1);
    old.predatesStamps = true;
    Target target = connectAs(old);
    assertApplies(target, keyed(1));

    assertThat(mayHaveHad(target, 1, 2)).containsExactly(true, true);
  }

  @Test
  default void aRepairLeavesItsTraceBesideTheKeyOfItsWrite() {
    Target target = connectAs(new Owner(7, 1));
    Write.Builder write = keyed(1).toBuilder();
    write.getRepairTraceBuilder().setAnyKey(trace(2));
    assertApplies(target, write.build());

    assertThat(mayHaveHad(target, 1, 3)).containsExactly(true, false);
    assertThat(target.mayHaveHad(List.of(whileUnexpired(2))).join()).containsExactly(true);
  }

  @Test
  default void everyRunThatARepairNotesAsLostIsToldExactly() {
    Target target = connectAs(new Owner(7, 1));
    List<Run> runs =
        List.of(
            run(0, 1),
            run(1, 2).toBuilder().setPassedOver(true).setPartly(true).build(),
            run(2, 4).toBuilder().setPassedOver(true).setUnsure(true).build(),
            run(5, 5 + (1 << 20)),
            run(1L << 40, (1L << 52) - 12_345));
    assertApplies(target, write("other", 1, 0));
    for (Run run : runs) {
      Write.Builder repair =
          write("a", run.getThrough(), 0).toBuilder().setKind(Write.Kind.RESTORE);
      repair.getRepairTraceBuilder().setAnyKey(trace(2)).addLost(run);
      assertApplies(target, repair.build());
    }

    assertThat(target.readWithLosses(List.of("a", "other", "none"), /* withValues= */ false).join())
        .map(HeldRow::getLostList)
        .containsExactly(runs, List.of(), List.of());
    assertThat(target.marks().join()).isEmpty();
  }

  static Run run(long after, long through) {
    return Run.newBuilder().setAfter(after).setThrough(through).build();
  }

  static AskedKey whileUnexpired(int key) {
    return AskedKey.newBuilder()
        .setEntity("entity 1")
        .setKey(trace(key))
        .setOnlyUnexpired(true)
        .build();
  }

  /** A slow database may answer only some of a batch. */
  private static void applyAll(Target target, List<Write> batch) {
    List<Answer> answers = target.apply(batch).join();
    for (int i = 0; i < batch.size(); i++) {
      if (answers.get(i).getVerdict() != APPLIED) {
        assertApplies(target, batch.get(i));
      }
    }
  }

  static Write keyed(int key) {
    return write("entity " + key, 1, 0).toBuilder().setKey(trace(key)).build();
  }

  static KeyTrace trace(int key) {
    return KeyTrace.newBuilder()
        .setHash(Hashing.sha256().hashInt(key).asLong())
        .setHours(24)
        .build();
  }

  static List<Boolean> mayHaveHad(Target target, int... keys) {
    return target
        .mayHaveHad(
            IntStream.of(keys)
                .mapToObj(
                    it -> AskedKey.newBuilder().setEntity("entity " + it).setKey(trace(it)).build())
                .toList())
        .join();
  }
}
