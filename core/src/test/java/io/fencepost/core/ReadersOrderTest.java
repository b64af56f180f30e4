package io.fencepost.core;

import static io.fencepost.core.TiedTable.BED;
import static io.fencepost.core.TiedTable.NOWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever has seen a tied update commits after it, in any shard and whatever the clocks say. */
class ReadersOrderTest {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final int BEDS = 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBedIsGivenAwayAsSoonAsAReadOrAGrantShowsItFree(boolean locks) {
    // It takes a leader with the fastest clock, which about every other seed has.
    for (int seed = 0; seed < 6; seed++) {
      Wards wards = new Wards(seed, 3, HOUR_MICROS);
      passBedsOn(wards, first -> awaitFreeBed(wards, first, locks));
    }
  }

  @Test
  void aBedIsGivenAwayAsSoonAsACopyOfItsCommitIsAnswered() {
    for (int seed = 0; seed < 6; seed++) {
      Wards wards = new Wards(seed, 3, HOUR_MICROS);
      passBedsOn(wards, first -> leaveByTwoCopies(wards, first));
    }
  }

  private static void leaveByTwoCopies(Wards wards, String patient) {
    long token = wards.world.ask(Requests.lock(patient)).getGranted().getToken();
    Request.Builder commit =
        Requests.commit(token, Requests.part(Wards.DATABASE, "{\"at\":\"nowhere\"}"))
            .setEntity(patient)
            .setActor(NOWHERE);
    wards.world.sendToLeader(commit, unheard -> {});
    assertThat(wards.world.ask(commit).hasSaved()).isTrue();
    wards.places.getOrDefault(patient, new ArrayList<>()).add(NOWHERE);
  }

  private static void awaitFreeBed(Wards wards, String first, boolean locks) {
    AtomicBoolean isSeen = new AtomicBoolean();
    wards.begin(first, NOWHERE);
    for (int millis = 0; !isSeen.get(); millis++) {
      assertThat(millis).isLessThan(1_000);
      Request.Builder look = locks ? Requests.lock(first) : Requests.read().setEntity(first);
      if (!locks || millis == 0) {
        wards.world.sendToLeader(look, it -> isSeen.compareAndSet(false, showsNowhere(it)));
      }
      wards.world.pass(1);
    }
  }

  private static void passBedsOn(Wards wards, Consumer<String> leave) {
    wards.table.slowPercent = 0;
    for (int bed = 0; bed < BEDS; bed++) {
      wards.move("first/" + bed, BED + bed);
    }
    wards.awaitAllDelivered(10_000);
    wards.control(QueueControl.newBuilder().setPaused(true));
    wards.world.pass(200);

    for (int bed = 0; bed < BEDS; bed++) {
      leave.accept("first/" + bed);
      wards.move("second/" + bed, BED + bed);
    }
    wards.control(QueueControl.newBuilder().setPaused(false));

    wards.awaitAllDelivered(10_000);
    assertThat(wards.table.conflicts).isZero();
  }

  private static boolean showsNowhere(Response response) {
    return (response.hasGranted() ? response.getGranted().getRecord() : response.getRecord())
        .getPartsList().stream().anyMatch(it -> it.getValue().toStringUtf8().contains(NOWHERE));
  }
}
