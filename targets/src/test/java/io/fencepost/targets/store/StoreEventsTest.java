package io.fencepost.targets.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.SeenRow;
import io.fencepost.protocol.StoreGrpc;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.WriteBatch;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreEventsTest {
  private static final ByteString PART = ByteString.copyFromUtf8("1");
  private static final QueuedEvent CHARGE =
      QueuedEvent.newBuilder().setType("charge").setValue(ByteString.copyFromUtf8("5")).build();
  private static final Write WITH_PART =
      Write.newBuilder().setEntity("a").setToken(1).setValue(PART).addEvents(CHARGE).build();
  private static final Write ALONE =
      WITH_PART.toBuilder()
          .setToken(2)
          .setPrevious(1)
          .clearValue()
          .setKind(Write.Kind.TOKEN_ONLY)
          .build();

  @Test
  void theHistoryHasEachEventOnceAndTheValueStays(@TempDir Path data) throws IOException {
    try (StoreServer server = StoreServer.start(data, "127.0.0.1:0", HistoryMode.FULL);
        StoreClient client = new StoreClient(server.address(), 60)) {
      client.apply(List.of(WITH_PART, ALONE, WITH_PART, ALONE)).join();

      List<AppliedWrite> history = new ArrayList<>();
      client.history(0, /* withValues= */ true, history::add);
      assertThat(history)
          .flatExtracting(AppliedWrite::getEventsList)
          .containsExactly(CHARGE, CHARGE);
      assertThat(history).extracting(AppliedWrite::getKeepsValue).containsExactly(false, true);
      assertThat(client.get("a").getValue()).isEqualTo(PART);
      long events = RunningHash.ofEvents(List.of(CHARGE));
      assertThat(client.get("a").getRunningHash())
          .isEqualTo(
              RunningHash.next(
                  RunningHash.next(0, 1, RunningHash.ofValue(PART) + events), 2, events));
    }
  }

  @Test
  void aStoreThatWouldPassOverEventsIsNeverGivenAny() throws IOException {
    var earlier =
        new StoreGrpc.StoreImplBase() {
          @Override
          public void apply(WriteBatch batch, StreamObserver<AnswerBatch> caller) {
            caller.onNext(
                AnswerBatch.newBuilder()
                    .addAnswers(Answer.newBuilder().setVerdict(Answer.Verdict.APPLIED))
                    .build());
            caller.onCompleted();
          }
        };
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(earlier)
            .build()
            .start();
    try (StoreClient client = new StoreClient("127.0.0.1:" + server.getPort(), 60)) {
      assertThat(client.apply(List.of(WITH_PART.toBuilder().clearEvents().build())).join())
          .hasSize(1);
      assertThatThrownBy(() -> client.apply(List.of(WITH_PART)).join())
          .rootCause()
          .hasMessageContaining("takes no events");
      Write repair = WITH_PART.toBuilder().clearEvents().setSeen(SeenRow.newBuilder()).build();
      assertThatThrownBy(() -> client.apply(List.of(repair)).join())
          .rootCause()
          .hasMessageContaining("cannot check a repair");
      assertThat(client.check().join())
          .extracting(Finding::getLevel)
          .containsExactly(Finding.Level.GOOD, Finding.Level.WARNING);
    } finally {
      server.shutdownNow();
    }
  }
}
