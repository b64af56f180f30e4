package io.fencepost.targets;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Offers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How every kind of target keeps one fence from serving two databases. */
public interface Ownership {
  /** Always to the same fence, which is empty when a test begins. */
  Target connectAs(FenceOwner owner);

  @Test
  default void anotherFoundingOrDatabaseIsRefusedWithAnAlarm() {
    assertApplies(connectAs(new Owner(-7, 1)), write("a", 1, 0));

    for (Owner other : List.of(new Owner(8, 1), new Owner(-7, 2))) {
      other.adoptsTokens = true;
      assertShutOut(connectAs(other));
      assertThat(other.alarms).containsOnly("foreign");
    }
  }

  @Test
  default void manyNodesMayStampANewFenceAtOnce() {
    List<CompletableFuture<List<Answer>>> calls =
        IntStream.range(0, 4)
            .mapToObj(
                node -> Offers.deliverFirst(connectAs(new Owner(7, 1)), write("a" + node, 1, 0)))
            .toList();

    calls.forEach(call -> assertThat(call.join().get(0).getVerdict()).isEqualTo(APPLIED));
  }

  @Test
  default void tokensWithoutAStampGoToTheClusterFromBeforeStampsAndNotToANewOne() {
    assertApplies(connectAs(() -> Usage.NEW), write("a", 1, 0));
    assertShutOut(connectAs(new Owner(8, 1)));

    Owner old = new Owner(7, 1);
    old.predatesStamps = true;
    assertApplies(connectAs(old), write("a", 2, 1));

    Owner twin = new Owner(7, 2);
    twin.predatesStamps = true;
    assertShutOut(connectAs(twin));
  }

  @Test
  default void aFenceWithTokensIsTakenOverOnlyByOneThatAdoptsThemAndItsOwnerIsThenShutOut() {
    Target first = connectAs(new Owner(7, 1));
    assertApplies(first, write("a", 1, 0));
    Owner heir = new Owner(8, 1);
    Target second = connectAs(heir);
    assertThatThrownBy(second::takeOver).hasMessageContaining("another's tokens");

    heir.adoptsTokens = true;
    second.takeOver();

    assertApplies(second, write("a", 2, 1));
    assertShutOut(first);
  }

  @Test
  default void aDatabaseThatIsAddedAgainGetsItsOldFenceByImporting() {
    assertApplies(connectAs(new Owner(7, 1)), write("a", 1, 0));
    Owner again = new Owner(7, 2);
    again.removed = 1;
    assertShutOut(connectAs(again));

    again.adoptsTokens = true;

    assertApplies(connectAs(again), write("a", 2, 1));
  }

  @Test
  default void aBackupWithARemovedDatabasesStampIsUsedOnlyByItsHeir() {
    assertApplies(connectAs(new Owner(7, 1)), write("a", 1, 0));
    Owner later = new Owner(7, 2);
    later.removed = 1;
    later.usage = Usage.USED;
    assertShutOut(connectAs(later));

    later.heirOf = 1;

    assertApplies(connectAs(later), write("a", 2, 1));
  }

  @Test
  default void aLeaderThatMissedAPauseOnlyReadsAndRestoresUntilTheDatabaseIsResumed() {
    Owner owner = new Owner(7, 1);
    Target deposed = connectAs(owner);
    assertApplies(deposed, write("a", 1, 0));

    for (long token = 2; token < 6; token += 2) {
      owner.paused = true;
      connectAs(owner).markPause().join();

      List<Write> late = List.of(write("a", token, token - 1));
      assertThatThrownBy(() -> deposed.apply(late).join(), "An update after a pause")
          .hasMessageContaining("paused");
      assertThat(deposed.read(List.of("a"), false).join().get(0).getToken()).isEqualTo(token - 1);
      assertApplies(deposed, of(Write.Kind.RESTORE, write("a", token, 0)));
      owner.paused = false;
      assertApplies(deposed, write("a", token + 1, token));
    }
    assertThat(owner.alarms).isEmpty();
  }

  @Test
  default void thePauseOfAnotherDatabaseLeavesAFenceAlone() {
    Owner owner = new Owner(7, 1);
    Target target = connectAs(owner);
    assertApplies(target, write("a", 1, 0));
    owner.paused = true;

    connectAs(new Owner(7, 2)).markPause().join();

    assertApplies(target, write("a", 2, 1));
  }

  static void assertApplies(Target target, Write write) {
    assertThat(target.apply(List.of(write)).join().get(0).getVerdict()).isEqualTo(APPLIED);
  }

  private static void assertShutOut(Target target) {
    for (Runnable call :
        List.<Runnable>of(
            () -> target.apply(List.of(write("a", 1, 0))).join(),
            () -> target.apply(List.of()).join(),
            () -> target.read(List.of("a"), false).join(),
            () -> target.page("", 1, false).join())) {
      assertThatThrownBy(call::run, "A call on another's fence")
          .hasMessageContaining("belongs to another");
    }
    assertThat(target.checkOwner()).map(Finding::getLevel).containsExactly(Finding.Level.PROBLEM);
  }
}
