package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MoreCollectors;
import io.fencepost.core.base.Settings;
import io.fencepost.core.compare.RepairAttempt;
import io.fencepost.core.compare.Resync;
import io.fencepost.core.state.Rewinds;
import io.fencepost.harness.sim.DatabaseModel.Health;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Rewind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Mixes fail-overs, pauses, restores, rewinds and resyncs. After every step, each acknowledged
 * event is there once and in order, or is parked, or listed as lost, or under an alarm. What an
 * operator has undone on purpose does not come back unasked.
 */
class BranchingHistoriesTest {
  private static final long SEEDS = Long.getLong("branching.seeds", 60);
  private static final String BILLING = "pharmacy";
  private static final List<String> PATIENTS =
      IntStream.range(0, 8).mapToObj(it -> "patient/" + it).toList();

  enum Step {
    CHARGE,
    FAIL_OVER,
    SWITCH_OVER,
    RESTORE,
    RESTORE_BEYOND_KEPT,
    RECOVER_IN_A_REWIND,
    LOSE_FENCE,
    FORGET_KEPT,
    REWIND,
    RESYNC,
    RESTART
  }

  private int healedUnasked;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESTORE_BEYOND_KEPT REWIND FORGET_KEPT REWIND",
        "RESTORE CHARGE FORGET_KEPT RESTORE REWIND",
        "LOSE_FENCE SWITCH_OVER",
        "LOSE_FENCE RESTORE REWIND",
        "RECOVER_IN_A_REWIND FAIL_OVER"
      })
  void theseHistoriesHideNothingAndRepeatNothing(String story) {
    for (long seed = 1; seed <= 5; seed++) {
      play(seed, List.of(story.split(" ")).stream().map(Step::valueOf).toList());
    }
  }

  @Test
  void randomHistoriesHideNothingAndRepeatNothing() {
    Step[] steps = Step.values();
    for (long seed = 1; seed <= SEEDS; seed++) {
      play(seed, new Random(seed).ints(10, 0, steps.length).mapToObj(it -> steps[it]).toList());
    }
    assertThat(healedUnasked).isPositive();
  }

  private void play(long seed, List<Step> steps) {
    History history = new History(seed);
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      assertThatCode(() -> history.take(step))
          .as("Seed %d, %s", seed, steps.subList(0, i + 1))
          .doesNotThrowAnyException();
    }
  }

  private final class History {
    private final Hospital hospital = new Hospital(Settings.DEFAULTS);
    private final DatabaseModel billing = hospital.group.database(BILLING);
    private final ListMultimap<String, Long> acknowledged = ArrayListMultimap.create();
    private final List<Loss> listed = new ArrayList<>();
    private final Set<Long> undoneOnPurpose = new HashSet<>();
    private final Random random;
    private long ids;

    History(long seed) {
      random = new Random(seed);
      hospital.group.cluster.kept.isOn = true;
      billing.server.beginTimeline();
      PATIENTS.forEach(this::charge);
      settle();
    }

    void take(Step step) {
      switch (step) {
        case CHARGE -> chargeSome();
        case FAIL_OVER -> failOver();
        case SWITCH_OVER -> billing.server.beginTimeline();
        case RESTORE -> restore(() -> {});
        case RESTORE_BEYOND_KEPT -> restore(this::forgetKept);
        case RECOVER_IN_A_REWIND -> recoverInARewind();
        case LOSE_FENCE -> loseFence();
        case FORGET_KEPT -> forgetKept();
        case REWIND -> rewind();
        case RESYNC -> resyncAfterRewind();
        case RESTART -> hospital.restartFromSnapshots();
      }
      settle();
      PATIENTS.forEach(this::check);
    }

    private void check(String patient) {
      List<Long> booked = billing.server.effectsOn(patient);
      assertThat(booked).as("Charges of %s", patient).doesNotHaveDuplicates().isSorted();
      assertThat(booked).as("Charges that came back unasked").noneMatch(undoneOnPurpose::contains);
      QueueReport queue = queue();
      long parkedFrom =
          queue.getParkedChainsList().stream()
              .filter(it -> it.getEntity().equals(patient))
              .mapToLong(ParkedChain::getToken)
              .findAny()
              .orElse(Long.MAX_VALUE);
      if (!queue.hasAlarm()) {
        assertThat(acknowledged.get(patient))
            .as("Charges of %s, with no alarm", patient)
            .allMatch(it -> booked.contains(it) || it >= parkedFrom || isListed(patient, it));
      }
    }

    private boolean isListed(String patient, long token) {
      return listed.stream()
          .filter(it -> it.getEntity().equals(patient))
          .anyMatch(it -> it.getAfter() < token && token <= it.getThrough());
    }

    /** With nothing else amiss, it needs no operator, even beside an undecided update. */
    private void failOver() {
      boolean wasWell = !queue().hasAlarm();
      ServerHistory.Copy standby = billing.copy();
      chargeSome();
      billing.goBackTo(standby);
      billing.server.beginTimeline();
      settle();
      if (wasWell) {
        assertThat(queue().hasAlarm()).as("An alarm after a plain fail-over").isFalse();
        healedUnasked += queue().getRewind().getRequeued() > 0 ? 1 : 0;
      }
    }

    private void forgetKept() {
      hospital.group.nodes.forEach(hospital.group.cluster.kept::lostDisk);
    }

    private void restore(Runnable halfway) {
      ServerHistory.Copy backup = billing.copy();
      chargeSome();
      halfway.run();
      chargeSome();
      whilePaused(() -> undo(backup));
    }

    /** The promoted server dies before the rewind has read from it. */
    private void recoverInARewind() {
      ServerHistory.Copy backup = billing.copy();
      chargeSome();
      billing.server.beginTimeline();
      for (int look = 0; look < 3_000 && !Rewinds.isUnderWay(latestRewind()); look++) {
        hospital.pass(Duration.ofMillis(1));
      }
      billing.become(Health.DOWN);
      whilePaused(
          () -> {
            undo(backup);
            billing.server.beginTimeline();
            billing.become(Health.UP);
            hospital.pass(Duration.ofSeconds(random.nextInt(3)));
          });
    }

    private void undo(ServerHistory.Copy backup) {
      for (String patient : PATIENTS) {
        long confirmed = confirmed(patient);
        billing.server.effectsOn(patient).stream()
            .filter(it -> it <= confirmed && !backup.effects().containsValue(it))
            .forEach(undoneOnPurpose::add);
      }
      billing.goBackTo(backup);
    }

    /** A charge commits without an answer. The operator then mends the fence, but gives no word. */
    private void loseFence() {
      if (queue().hasAlarm() || queue().getParked() > 0) {
        return;
      }
      ServerHistory.Copy earlier = billing.copy();
      charge(PATIENTS.get(0));
      hospital.pass(Duration.ofSeconds(1));
      billing.losesNextAnswer = true;
      String patient = PATIENTS.get(1);
      long token = charge(patient);
      hospital.pass(Duration.ofSeconds(1));
      whilePaused(
          () -> {
            billing.become(Health.UP);
            billing.loseFenceSince(earlier);
            resync(CompareRequest.getDefaultInstance(), List.of(PATIENTS.get(0)));
            control(QueueControl.newBuilder().setTokensWentBack(true));
            endAlarm();
          });
      settle();
      assertThat(billing.server.effectsOn(patient)).containsOnlyOnce(token);
      assertThat(queue().getParkedChainsList())
          .map(ParkedChain::getReason)
          .containsExactly(ParkedChain.Reason.UNDECIDED);
    }

    private void rewind() {
      undoneOnPurpose.clear();
      control(QueueControl.newBuilder().setRewind(Rewind.newBuilder().setId(++ids)));
    }

    /** Its word would be false of an update that is undecided. */
    private void resyncAfterRewind() {
      rewind();
      settle();
      if (queue().getParkedChainsList().stream()
          .noneMatch(it -> it.getReason() == ParkedChain.Reason.UNDECIDED)) {
        resync(
            CompareRequest.newBuilder().setDataWentBack(true).build(),
            PATIENTS.stream().filter(it -> billing.tokenOf(it) < confirmed(it)).toList());
        control(QueueControl.newBuilder().setDataWentBack(true).setRetryParked(true));
        endAlarm();
      }
    }

    private long confirmed(String patient) {
      return hospital.expected(BILLING, patient).confirmed();
    }

    private void resync(CompareRequest word, List<String> behind) {
      Resync rules = new Resync(word, billing.listing());
      RepairAttempt attempt =
          new RepairAttempt(
              billing.listing(),
              behind.stream().map(it -> hospital.plan(BILLING, it, rules::plan)).toList(),
              ++ids,
              0);
      attempt.beforeWriting().forEach(this::control);
      List<Answer> answers = attempt.writes().stream().map(billing::takeRepair).toList();
      attempt.afterWriting(answers, open -> {}).forEach(this::control);
    }

    private void endAlarm() {
      if (queue().hasAlarm()) {
        control(QueueControl.newBuilder().addClearAlarms(queue().getAlarm()));
      }
    }

    /** The pause is confirmed once all offers have ended. */
    private void whilePaused(Runnable work) {
      // A wish is lost while a rewind begins its reign.
      hospital.pass(Duration.ofMillis(100));
      control(QueueControl.newBuilder().setPaused(true));
      hospital.pass(Duration.ofSeconds(2));
      assertThat(queue().getState()).isEqualTo(QueueReport.State.PAUSED);
      work.run();
      control(QueueControl.newBuilder().setPaused(false));
    }

    private void chargeSome() {
      random.ints(1 + random.nextInt(3), 0, PATIENTS.size()).forEach(i -> charge(PATIENTS.get(i)));
      hospital.pass(Duration.ofMillis(300 + random.nextInt(2_000)));
    }

    private long charge(String patient) {
      long token = hospital.sendEvent(patient, BILLING, 1).answer().getSaved().getVersion();
      assertThat(token).isPositive();
      acknowledged.put(patient, token);
      return token;
    }

    private void control(QueueControl.Builder control) {
      listed.addAll(control.getLossesList());
      hospital.control(control.setDatabase(BILLING));
      hospital.pass(Duration.ofMillis(50));
    }

    private void settle() {
      hospital.pass(Duration.ofSeconds(7));
      assertThat(Rewinds.isUnderWay(latestRewind())).as("A rewind that goes on").isFalse();
    }

    private Rewind latestRewind() {
      return hospital.group.nodes.get(0).shard().rewinds().stream()
          .collect(MoreCollectors.toOptional())
          .orElse(Rewind.getDefaultInstance());
    }

    private QueueReport queue() {
      return hospital.queue(BILLING);
    }
  }
}
