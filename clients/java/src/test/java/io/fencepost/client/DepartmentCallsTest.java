package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.AWAIT;
import static io.fencepost.protocol.Request.OperationCase.COMMIT_V2;
import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.LOCK_V2;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.DatabaseDelivery;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Update;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Events and waits, as the library sends them. */
class DepartmentCallsTest extends ScriptedCluster {
  @Test
  void aSharedTurnCarriesEachCallersEventsInAnOperationThatOldNodesRefuse() {
    var plain = client.updateAsync(PATIENT, record -> Change.put("lab", "1"));
    var charge = client.updateAsync(PATIENT, record -> Change.event("billing", "charge", "5"));
    first.grant(first.expect(LOCK), 10, 2);

    Request commit = first.expect(COMMIT_V2);
    first.save(commit);

    assertThat(commit.getCommitV2().getUpdatesList())
        .extracting(Update::getEventsCount)
        .containsExactly(0, 1);
    assertSaved(plain, 10);
    assertSaved(charge, 11);
  }

  @Test
  void aCallerThatWaitsForDeliveryAsksForALockOfItsOwn() {
    var plain = client.updateAsync(PATIENT, record -> Change.none());
    var waiting =
        client.updateAsync(
            PATIENT, within(500).withLockAfterDelivery("lab"), record -> Change.none());

    first.grant(first.expect(LOCK), 10, 2);
    assertThat(first.expect(LOCK_V2).getLockV2().getWaitForList()).containsExactly("lab");
    loop.advance(Duration.ofMillis(500));

    assertThat(plain).isCompleted();
    assertRefused(waiting, Code.LOCK_TIMEOUT);
    assertThat(failureOf(waiting)).hasMessageContaining("lab");
  }

  @Test
  void aWaitFollowsTheLeader() {
    var waiting = client.awaitDeliveryAsync(PATIENT, 10, "lab");
    first.expect(AWAIT);
    first.breakStream();
    second.announceLeading(2);

    Response.Builder parked = Response.newBuilder();
    parked
        .getDeliveriesBuilder()
        .addDatabasesBuilder()
        .setDatabase("lab")
        .setState(DatabaseDelivery.State.PARKED)
        .setReason("REJECTED")
        .setParkedToken(9);
    second.answer(second.expect(AWAIT), parked);

    assertThat(waiting)
        .isCompletedWithValue(
            new Deliveries(
                List.of(new Deliveries.Delivery("lab", Deliveries.State.PARKED, "REJECTED", 9))));
  }

  @Test
  void ofManyWaitsThatAreTurnedAwayOnlyAFewAskAgainUntilThereIsRoom() {
    int waits = 1_000;
    for (int version = 1; version <= waits; version++) {
      client.awaitDeliveryAsync(PATIENT, within(60_000), version, "lab");
    }

    int copies = 0;
    for (int step = 0; step < 400; step++) {
      List<Request> asked = first.takeAll();
      asked.forEach(copy -> first.failCopy(copy, Code.BUSY));
      copies += asked.size();
      loop.advance(Duration.ofMillis(100));
    }
    assertThat(copies).isBetween(waits, 2 * waits);

    loop.advance(Duration.ofSeconds(5));
    assertThat(first.takeAll()).hasSize(waits);
  }

  @Test
  void aWaitThatNoLeaderAnswersIsNoRefusal() {
    var waiting = client.awaitDeliveryAsync(PATIENT, within(500), 10, "lab");

    loop.advance(Duration.ofMillis(500));

    assertThat(waiting).isCompletedWithValue(Deliveries.timedOut(List.of("lab")));
    assertThat(waiting.join().delivered()).isFalse();
  }
}
