package io.fencepost.harness.crew;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.harness.check.ClockMap;
import io.fencepost.harness.check.Evidence;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExchangeTest {
  private static final int ENTITIES = 1_000;
  private static final Draws DRAWS =
      new Draws(
          Workload.parse(
              """
              {"name": "w", "seed": 1, "entities": 1000, "clients": 1, "duration": 1,
               "databases": [{"name": "records"}],
               "traffic": [{"name": "all", "op": "update", "rate": 1, "keys": {"hot": 1},
                            "touches": [1, 1], "bytes": [10, 20]}]}
              """));

  @TempDir Path scratch;
  private final List<Exchange> exchanges = new ArrayList<>();

  @AfterEach
  void close() {
    exchanges.forEach(Exchange::close);
  }

  @Test
  void everyOperationReachesTheOneShareThatHasItsEntity() throws IOException {
    List<String> machines =
        List.of(
            layOut(recorded(0, 70_000), ClockMap.SAME),
            layOut(recorded(70_000, 120_000), ClockMap.SAME));

    Queue<Long> ids = new ConcurrentLinkedQueue<>();
    for (int index = 0; index < 3; index++) {
      fetch(machines, new Share(index, 3))
          .forEachEntity(
              ENTITIES,
              operations -> {
                assertThat(operations).hasSize(120_000 / ENTITIES);
                operations.forEach(operation -> ids.add(operation.id()));
              });
    }

    assertThat(ids.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, 120_000).boxed().toList());
  }

  @Test
  void aHistoryArrivesInTheLeadersTimeHoweverOftenItIsSent() throws IOException {
    FarClock clock = new FarClock();
    clock.record(1_000, 501_100, 1_200);
    List<String> machines = List.of(layOut(recorded(7, 8), clock.toNear()));
    fetch(machines, Share.ALL);

    List<Operation> received = new ArrayList<>();
    fetch(machines, Share.ALL).forEach(received::add);

    assertThat(received)
        .singleElement()
        .extracting(
            Operation::id, Operation::dueMicros, Operation::sentMicros, Operation::endedMicros)
        .containsExactly(7L, 2_000L, 2_020L, 0L);
  }

  @Test
  void afterABrokenConnectionEachOperationStillComesOnce() throws IOException {
    Exchange late = new Exchange("127.0.0.1", 0);
    exchanges.add(late);
    List<String> machines =
        List.of(layOut(recorded(0, 1), ClockMap.SAME), "127.0.0.1:" + late.port());
    AtomicInteger attempts = new AtomicInteger();

    Evidence fetched =
        Exchange.fetch(
            machines,
            Share.ALL,
            () -> {
              // Until then it hangs up on whoever asks.
              if (attempts.incrementAndGet() == 2) {
                late.layOut(recorded(1, 2), ClockMap.SAME);
              }
              return recorded(0, 0);
            });

    List<Long> ids = new ArrayList<>();
    fetched.history().forEach(operation -> ids.add(operation.id()));
    assertThat(ids).containsExactlyInAnyOrder(0L, 1L);
  }

  @Test
  void evidenceThatIsCutShortAnywhereIsRefused() throws IOException {
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    recorded(0, 2).send(Share.ALL, ClockMap.SAME, new DataOutputStream(sent));

    for (int length = 0; length < sent.size(); length++) {
      var cut = new DataInputStream(new ByteArrayInputStream(sent.toByteArray(), 0, length));
      Evidence evidence = recorded(0, 0);
      assertThatThrownBy(() -> evidence.receive(cut)).isInstanceOf(EOFException.class);
    }
  }

  private Evidence recorded(int firstId, int untilId) {
    Evidence evidence = Evidence.about(Share.ALL, DRAWS, scratch);
    for (int id = firstId; id < untilId; id++) {
      var call = new Operation.Call(id, Op.PATCH, Conduct.NORMAL, id % ENTITIES, 1, 502_000);
      evidence.history().begin(call, 0, 502_010).recordSent(502_020);
    }
    return evidence;
  }

  private String layOut(Evidence evidence, ClockMap toNear) throws IOException {
    Exchange exchange = new Exchange("127.0.0.1", 0);
    exchanges.add(exchange);
    exchange.layOut(evidence, toNear);
    return "127.0.0.1:" + exchange.port();
  }

  private History fetch(List<String> machines, Share entities) {
    return Exchange.fetch(machines, entities, () -> Evidence.about(entities, DRAWS, scratch))
        .history();
  }
}
