package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.wire.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WireExchangeTest {
  private static final long BUDGET_BYTES = 1 << 20;

  @Test
  void aStartingNodeKeepsItsClientsAndAnswersTheirPingsUntilItHasStarted() {
    CompletableFuture<Void> started = new CompletableFuture<>();
    Host node =
        new UnfoundedNode() {
          @Override
          public CompletableFuture<Void> whenStarted() {
            return started.copy();
          }
        };
    EmbeddedChannel channel = new EmbeddedChannel();
    Exchanges exchanges = new Exchanges(node, new Admission(BUDGET_BYTES), BUDGET_BYTES);
    channel
        .pipeline()
        .addLast(new WireExchange(exchanges, "client", channel, exchanges.nextHome()));

    List<Frame> frames = List.of(Frame.hello(), Frame.empty(Frame.MAP), Frame.empty(Frame.PING));
    channel.writeInbound(Unpooled.wrappedBuffer(Frame.encode(frames)));

    assertThat(kindOfNextFrame(channel)).isEqualTo(Frame.PONG);
    assertThat(channel.isOpen()).isTrue();

    started.complete(null);

    assertThat(kindOfNextFrame(channel)).as("of a node without a map").isEqualTo(Frame.GOODBYE);
  }

  private static int kindOfNextFrame(EmbeddedChannel channel) {
    channel.runPendingTasks();
    ByteBuf bytes = channel.readOutbound();
    return bytes.readUnsignedByte();
  }
}
