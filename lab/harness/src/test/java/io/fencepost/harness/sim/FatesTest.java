package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Lists;
import io.fencepost.core.base.Settings;
import io.fencepost.core.compare.NextUpdate;
import io.fencepost.core.compare.Pair;
import io.fencepost.core.compare.Reconciling;
import io.fencepost.core.compare.Repair;
import io.fencepost.core.compare.RepairAttempt;
import io.fencepost.core.compare.Resync;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.DatabaseDelivery.State;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * After every step of one patient's history, it waits for every earlier version at both databases.
 * {@link AnswerCheck} holds each answer against what the database really has. This test adds that
 * the cluster may plead ignorance only where it cannot know.
 */
class FatesTest {
  private static final long SEEDS = Long.getLong("fates.seeds", 150);
  private static final String PATIENT = "patient/1";
  private static final String PHARMACY = "pharmacy";
  private static final int DISTASTEFUL = 3;

  enum Step {
    PART,
    EVENT,
    OTHER_DATABASE,
    GIVE_UP,
    DECIDE,
    GO_BACK,
    ROLL_FORWARD,
    RESYNC,
    KILLED_RESYNC,
    REFUSED_RESYNC,
    ACCEPT,
    RESTART
  }

  private final Set<State> seen = EnumSet.noneOf(State.class);

  @Test
  void everyShortHistoryGetsTrueAnswers() {
    Lists.cartesianProduct(Collections.nCopies(3, List.of(Step.values()))).forEach(this::play);
    assertThat(seen).contains(State.APPLIED, State.PARKED, State.GIVEN_UP, State.LOST);
  }

  @Test
  void longHistoriesGetTrueAnswers() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      Step[] steps = Step.values();
      play(new Random(seed).ints(14, 0, steps.length).mapToObj(it -> steps[it]).toList());
    }
    assertThat(seen).contains(State.TIMED_OUT);
  }

  private void play(List<Step> steps) {
    History history = new History();
    assertThatCode(() -> steps.forEach(history::take)).as("%s", steps).doesNotThrowAnyException();
  }

  private final class History {
    private final Hospital hospital = new Hospital(Settings.DEFAULTS);
    private final DatabaseModel pharmacy = hospital.group.database(PHARMACY);
    private final List<Long> versions = new ArrayList<>();
    private final Set<Long> unknowable = new HashSet<>();
    private final List<Loss> unaccepted = new ArrayList<>();
    private long attempts;
    private long latest;

    /** The last update that a killed resync has called lost. */
    private long unsureEnd;

    History() {
      List.of(PHARMACY, "records", PHARMACY, "records", PHARMACY, "records").forEach(this::part);
      settle();
    }

    void take(Step step) {
      switch (step) {
        case PART -> part(PHARMACY);
        case EVENT -> event(1);
        case OTHER_DATABASE -> part("records");
        case GIVE_UP -> unlessBehind(this::giveUp);
        case DECIDE -> unlessBehind(this::decide);
        case GO_BACK -> unlessBehind(this::goBack);
        case ROLL_FORWARD -> pharmacy.repair();
        case RESYNC, KILLED_RESYNC, REFUSED_RESYNC -> resync(step);
        case ACCEPT -> {
          control(QueueControl.newBuilder().addAllForgottenLosses(unaccepted));
          unaccepted.clear();
        }
        case RESTART -> hospital.restartFromSnapshots();
      }
      hospital.retryParked(PHARMACY);
      settle();
      askAboutAll();
    }

    private void askAboutAll() {
      List<Hospital.Pending> waits =
          versions.stream().map(it -> hospital.look(PATIENT, it, PHARMACY, "records")).toList();
      for (int i = 0; i < waits.size(); i++) {
        Response answer = waits.get(i).answer();
        if (answer.getFailure().getCode() == Code.TOO_OLD) {
          continue; // A simulated election is now and then an override.
        }
        State state = answer.getDeliveries().getDatabases(0).getState();
        seen.add(state);
        assertThat(answer.getDeliveries().getDatabases(1).getState()).isEqualTo(State.APPLIED);
        if (!unknowable.contains(versions.get(i))) {
          assertThat(state)
              .as("Update %d of %d", i + 1, waits.size())
              .isNotEqualTo(State.TIMED_OUT);
        }
      }
      Response lock = hospital.tryLockAfter(PATIENT, PHARMACY).answer();
      assertThat(lock.hasGranted()).as("A lock").isEqualTo(unaccepted.isEmpty() && !isBehind());
      if (lock.hasGranted()) {
        hospital.release(PATIENT, lock.getGranted()).answer();
      }
    }

    private void giveUp() {
      pharmacy.setPicky(true);
      long token = event(DISTASTEFUL);
      settle();
      GiveUp.Builder wish = GiveUp.newBuilder().setEntity(PATIENT).setToken(token);
      control(QueueControl.newBuilder().setGiveUp(wish.setBy("operator").setReason("A typo")));
      pharmacy.setPicky(false);
      unaccepted.add(Loss.newBuilder().setEntity(PATIENT).setAfter(token - 1).build());
    }

    /** It passes over two runs of parts, and not over the event between them. */
    private void decide() {
      control(QueueControl.newBuilder().setPaused(true));
      List.of(PHARMACY, "records", PHARMACY).forEach(this::part);
      event(1);
      part(PHARMACY);
      long decision = part(PHARMACY);
      control(
          QueueControl.newBuilder()
              .addDecisions(Decision.newBuilder().setEntity(PATIENT).setToken(decision)));
      pharmacy.expected.decided(PATIENT, decision);
      finish(
          begin(new Reconciling(pharmacy.listing(), Pair::seen)::keepPart), pharmacy::takeRepair);
      control(QueueControl.newBuilder().setPaused(false));
    }

    private void goBack() {
      long held = pharmacy.expected.appliedToken(PATIENT, 2);
      pharmacy.restore(Map.of(PATIENT, held));
      versions.stream().filter(it -> held < it && it < confirmed()).forEach(unknowable::add);
    }

    private void resync(Step how) {
      if (!isBehind()) {
        return;
      }
      long held = pharmacy.tokenOf(PATIENT);
      RepairAttempt attempt =
          begin(new Resync(CompareRequest.getDefaultInstance(), pharmacy.listing())::plan);
      if (how == Step.RESYNC) {
        finish(attempt, pharmacy::takeRepair);
      } else if (how == Step.REFUSED_RESYNC) {
        finish(attempt, write -> Answer.newBuilder().setVerdict(Answer.Verdict.REJECTED).build());
      } else {
        versions.stream().filter(it -> held < it).forEach(unknowable::add);
        unsureEnd = confirmed();
      }
    }

    private RepairAttempt begin(BiFunction<Pair, NextUpdate, Optional<Repair>> rules) {
      List<Repair> repairs = List.of(hospital.plan(PHARMACY, PATIENT, rules));
      RepairAttempt attempt = new RepairAttempt(pharmacy.listing(), repairs, ++attempts, 0);
      attempt.beforeWriting().forEach(this::note);
      return attempt;
    }

    private void finish(RepairAttempt attempt, Function<Write, Answer> database) {
      List<Answer> answers = attempt.writes().stream().map(database).toList();
      attempt.afterWriting(answers, open -> {}).forEach(this::note);
    }

    private void note(QueueControl.Builder notes) {
      control(notes);
      unaccepted.addAll(notes.getLossesList());
      notes
          .getWithdrawnLossesList()
          .forEach(loss -> unaccepted.removeIf(it -> it.getAttempt() == loss.getAttempt()));
    }

    private long part(String database) {
      return saved(hospital.addOneByPatch(PATIENT, database), database);
    }

    private long event(int count) {
      return saved(hospital.sendEvent(PATIENT, PHARMACY, count), PHARMACY);
    }

    private long saved(Hospital.Pending write, String database) {
      long version = write.answer().getSaved().getVersion();
      versions.add(version);
      if (database.equals(PHARMACY)) {
        latest = version;
      } else if (latest == unsureEnd) {
        unknowable.add(version);
      }
      return version;
    }

    private long confirmed() {
      return pharmacy.expected.appliedToken(PATIENT, 0);
    }

    private boolean isBehind() {
      return pharmacy.tokenOf(PATIENT) < confirmed();
    }

    private void unlessBehind(Runnable step) {
      if (!isBehind()) {
        step.run();
      }
    }

    private void control(QueueControl.Builder control) {
      hospital.control(control.setDatabase(PHARMACY));
      hospital.pass(Duration.ofMillis(50));
    }

    /** Until nothing is on its way any more. */
    private void settle() {
      int turns = 0;
      do {
        assertThat(++turns).as("Turns until the queue is at rest").isLessThan(100);
        hospital.pass(Duration.ofMillis(300));
      } while (hospital.queue(PHARMACY).getPending() > 0
          && hospital.queue(PHARMACY).getParked() == 0);
      hospital.pass(Duration.ofMillis(200));
    }
  }
}
