package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.wire.Frame;
import io.fencepost.targets.ConnectionPolicy;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DetoursTest {
  private final ServerSocket member = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final String address = "localhost:" + member.getLocalPort();
  private final Admission admission = new Admission(1 << 20);
  private final Charter charter =
      Charter.newBuilder()
          .addMembers(Member.newBuilder().setName("far").setAddress(address))
          .build();
  private final Detours detours = new Detours(() -> charter, ConnectionPolicy.DEFAULT, admission);
  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Socket client = new Socket();
  private final CompletableFuture<Boolean> closeAsked = new CompletableFuture<>();
  private volatile CompletableFuture<Boolean> mayClose = CompletableFuture.completedFuture(true);

  /** As with TLS, whose last message must leave first. It closes after the next read. */
  private final class SlowClose extends ChannelDuplexHandler {
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      closeAsked.complete(true);
      mayClose.thenRun(() -> context.close(promise));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      boolean isClosing = closeAsked.isDone();
      context.fireChannelRead(bytes);
      if (isClosing) {
        mayClose.complete(true);
      }
    }
  }

  DetoursTest() throws IOException {
    Channel near =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new SlowClose());
                    detours.begin(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    client.connect(near.localAddress());
  }

  @AfterEach
  void nothingIsLeft() throws IOException {
    client.close();
    member.close();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> admission.usedBytes() == 0 && detours.counts().isEmpty());
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void farMoreThanTheBudgetPassesUnchangedAndEitherEndClosesBoth() throws Exception {
    byte[] hello = Frame.encode(List.of(Frame.hello()));
    byte[] answers = new byte[32 << 20];
    new Random(1).nextBytes(answers);
    send(Frame.detour("far"), Frame.hello());
    try (Socket far = member.accept()) {
      assertThat(far.getInputStream().readNBytes(hello.length)).isEqualTo(hello);
      FutureTask<Boolean> writing =
          new FutureTask<>(
              () -> {
                far.getOutputStream().write(answers);
                return true;
              });
      new Thread(writing).start();
      assertThat(client.getInputStream().readNBytes(answers.length)).isEqualTo(answers);
      assertThat(writing.get()).isTrue();
      assertThat(detours.counts()).isEqualTo(Map.of("far", 1));
    }
    assertThat(client.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void nothingFollowsAHelloThatFoundNoRoom() throws Exception {
    mayClose = new CompletableFuture<>();
    await().atMost(Duration.ofMinutes(1)).until(() -> admission.usedBytes() > 0);
    long rest = (1 << 20) - admission.usedBytes();
    assertThat(admission.tryTake(rest, false)).isTrue();
    send(Frame.detour("far"), Frame.hello());
    try (Socket far = member.accept()) {
      closeAsked.get(1, TimeUnit.MINUTES);
      admission.giveBack(rest);
      send(Frame.empty(Frame.PING));
      assertThat(far.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void aMemberThatHasYetToAnswerManyDetoursIsNotDialledAgain() throws IOException {
    for (int i = 0; i < Detours.MOST_UNANSWERED; i++) {
      assertThat(detours.tryAwait("far")).isTrue();
    }
    assertThat(detours.tryAwait("other")).isTrue();
    send(Frame.detour("far"), Frame.hello());
    assertRefused();
  }

  @Test
  void aDetourThatIsAnsweredMakesRoomForTheNext() throws IOException {
    for (int i = 1; i < Detours.MOST_UNANSWERED; i++) {
      detours.tryAwait("far");
    }
    send(Frame.detour("far"), Frame.hello());
    try (Socket far = member.accept()) {
      assertThat(detours.tryAwait("far")).isFalse();
      far.getOutputStream().write(1);
      assertThat(client.getInputStream().read()).isEqualTo(1);
      assertThat(detours.tryAwait("far")).isTrue();
    }
  }

  @Test
  void anAddressIsNoMembersName() throws IOException {
    send(Frame.detour(address), Frame.hello());
    assertRefused();
  }

  @Test
  void noDetourLeadsToAnother() throws IOException {
    send(Frame.detour("far"), Frame.detour("far"), Frame.hello());
    assertRefused();
  }

  @Test
  void aLongNameIsRefusedUnread() throws IOException {
    client.getOutputStream().write(new byte[] {(byte) Frame.DETOUR, 0, 1, 0, 0});
    assertRefused();
  }

  private void send(Frame... frames) throws IOException {
    client.getOutputStream().write(Frame.encode(List.of(frames)));
  }

  private void assertRefused() throws IOException {
    assertThat(client.getInputStream().readAllBytes()).startsWith(Frame.GOODBYE);
  }
}
