package io.fencepost.node.api;

import io.fencepost.node.loop.Loop;
import io.fencepost.node.loop.Reading;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Hello;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Sender;
import io.fencepost.protocol.tls.Bearer;
import io.fencepost.protocol.wire.Frame;
import io.fencepost.protocol.wire.FrameException;
import io.fencepost.protocol.wire.FrameReader;
import io.fencepost.protocol.wire.RequestForms;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a stream in plain frames, on a connection of its own. See docs/wire.md. */
final class WireExchange extends SimpleChannelInboundHandler<ByteBuf>
    implements Exchange.Carrier, FrameReader.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(WireExchange.class);
  private static final long SIGN_OF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A client of which so much waits for the loop's time is not read from. */
  private static final int MOST_POSTPONED_BYTES = 16 << 10;

  private final Exchanges exchanges;
  private final Channel channel;
  private final Exchange exchange;
  private final FrameReader frames = new FrameReader();
  private final Supplier<Loop> home;
  private Future<?> keepAlive;
  private boolean moving;
  private int postponedBytes;
  private boolean mayActForAnother;
  private boolean greeted;
  private boolean awaitsStart;
  private boolean heardSinceCheck;
  private boolean pinged;
  private boolean readSinceWrite;
  private long firstReadSinceWriteNanos;

  /**
   * @param home tells to which loop it should move, if it is on one
   */
  WireExchange(Exchanges exchanges, String name, Channel channel, Supplier<Loop> home) {
    super(ByteBuf.class);
    this.exchanges = exchanges;
    this.channel = channel;
    this.home = home;
    exchange = new Exchange(exchanges, name, channel::eventLoop, this);
    Sender peer = TlsGate.callerOn(channel).map(Bearer::asSender).orElse(null);
    exchange.identify(peer);
    mayActForAnother = Senders.isNode(peer);
    keepAlive = watchForSilence();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (!exchanges.tryAdd(exchange)) {
      end(Admission.BUSY);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (exchange.isGone()) {
      return;
    }
    heardSinceCheck = true;
    byte[] read = ByteBufUtil.getBytes(bytes);
    Reading reading = Loop.current().map(Loop::reading).orElse(null);
    if (reading == null || reading.hasTime()) {
      handle(read);
    } else {
      postponedBytes += read.length;
      reading.postpone(() -> handlePostponed(context, read));
      afterReading();
    }
  }

  @Override
  public void frame(int kind, FrameReader.Body body) throws FrameException {
    if (!greeted && kind == Frame.ON_BEHALF) {
      if (!mayActForAnother) {
        throw new FrameException(Code.FORBIDDEN, "Only a node may call on another's behalf.");
      }
      mayActForAnother = false;
      exchange.identify(body.as(Sender.getDefaultInstance()));
      return;
    }
    if (!greeted) {
      greet(body.as(Hello.getDefaultInstance()));
      return;
    }
    switch (kind) {
      case Frame.MESSAGE ->
          exchange.received(RequestForms.received(body.as(Request.getDefaultInstance())));
      case Frame.MAP -> describe(body.as(DescribeRequest.getDefaultInstance()));
      case Frame.PING -> exchange.send(Frame.empty(Frame.PONG));
      case Frame.PONG -> {}
      default ->
          throw new FrameException(
              Code.INVALID, "A client sends no frame of kind " + kind + ". See docs/wire.md.");
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    keepAlive.cancel(false);
    exchange.drop();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("Closing the stream of {}", exchange.name(), cause);
    }
    exchange.drop();
  }

  @Override
  public void write(byte[] bytes, Runnable whenWritten) {
    readSinceWrite = false;
    // A client that is not read from can show that it lives only by reading.
    heardSinceCheck |= !channel.config().isAutoRead();
    ChannelFuture write = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
    write.addListener(
        done -> {
          if (done.isSuccess()) {
            whenWritten.run();
          } else {
            exchange.drop();
          }
        });
  }

  @Override
  public void resume() {
    channel.config().setAutoRead(!moving);
  }

  /** Only the client ends a stream that is in order. But now it can move to another loop. */
  @Override
  public void drained() {
    Loop here = Loop.current().orElse(null);
    if (here != null && here != home.get() && postponedBytes == 0 && exchange.tryLeaveLoop()) {
      moving = true;
      channel.config().setAutoRead(false);
      channel.deregister().addListener(left -> goHomeFrom(here));
    }
  }

  @Override
  public void abort() {
    channel.close();
  }

  @Override
  public boolean carriesMaps() {
    return true;
  }

  /** What has been read since, and postponed, is for the old loop to handle. */
  private void goHomeFrom(Loop here) {
    keepAlive.cancel(false);
    Loop next = postponedBytes == 0 ? home.get() : here;
    next.netty().register(channel).addListener(came -> arrive());
  }

  private void arrive() {
    moving = false;
    if (channel.isRegistered() && channel.isActive()) {
      keepAlive = watchForSilence();
      exchange.arrivedOnLoop();
      readOnIfThereIsRoom();
    } else {
      exchange.drop();
    }
  }

  private Future<?> watchForSilence() {
    long millis = ApiServer.PING_INTERVAL.toMillis();
    return channel
        .eventLoop()
        .scheduleWithFixedDelay(this::checkSilence, millis, millis, TimeUnit.MILLISECONDS);
  }

  private void handle(byte[] read) {
    try {
      frames.read(read, this);
      afterReading();
    } catch (FrameException refused) {
      end(refused.failure());
    }
  }

  private void handlePostponed(ChannelHandlerContext context, byte[] read) {
    postponedBytes -= read.length;
    try {
      if (!exchange.isGone()) {
        handle(read);
      }
    } catch (RuntimeException thrown) {
      exceptionCaught(context, thrown);
    }
  }

  private void afterReading() {
    showLife();
    readOnIfThereIsRoom();
  }

  private void readOnIfThereIsRoom() {
    boolean readsItsAnswers = exchange.afterReading(frames.heldBytes() + postponedBytes);
    channel
        .config()
        .setAutoRead(!moving && readsItsAnswers && postponedBytes < MOST_POSTPONED_BYTES);
  }

  private void greet(Hello hello) throws FrameException {
    if (hello.getVersion() != Frame.VERSION) {
      throw new FrameException(
          Code.INVALID,
          "This node speaks version %d of the wire, not %d. Use a client that matches it."
              .formatted(Frame.VERSION, hello.getVersion()));
    }
    greeted = true;
  }

  /** One question may wait for the node's start. Pings are answered meanwhile. */
  private void describe(DescribeRequest question) throws FrameException {
    CompletableFuture<Void> started = exchanges.whenStarted();
    if (started.isDone() || awaitsStart) {
      sendMap(question);
    } else {
      awaitsStart = true;
      started.thenRunAsync(() -> sendMapLate(question), exchange::onLoop);
    }
  }

  private void sendMapLate(DescribeRequest question) {
    try {
      if (!exchange.isGone()) {
        sendMap(question);
      }
    } catch (FrameException refused) {
      end(refused.failure());
    }
  }

  private void sendMap(DescribeRequest question) throws FrameException {
    ClusterMap map =
        exchanges
            .map(question)
            .orElseThrow(() -> new FrameException(Code.NO_QUORUM, Host.NOT_A_MEMBER));
    exchange.send(new Frame(Frame.MAP, map));
  }

  /** On a slow link a client's ping is stuck behind its requests, so they count as one. */
  private void showLife() {
    long now = System.nanoTime();
    if (!readSinceWrite) {
      readSinceWrite = true;
      firstReadSinceWriteNanos = now;
    } else if (now - firstReadSinceWriteNanos > SIGN_OF_LIFE_NANOS) {
      readSinceWrite = false;
      exchange.send(Frame.empty(Frame.PONG));
    }
  }

  private void checkSilence() {
    if (heardSinceCheck) {
      heardSinceCheck = false;
      pinged = false;
    } else if (pinged) {
      LOG.warn("Closing the stream of {}, which has answered no ping", exchange.name());
      exchange.drop();
    } else {
      pinged = true;
      exchange.send(Frame.empty(Frame.PING));
    }
  }

  private void end(Failure reason) {
    exchange.stop();
    byte[] goodbye = Frame.encode(List.of(Frame.goodbye(reason)));
    channel.writeAndFlush(Unpooled.wrappedBuffer(goodbye)).addListener(ChannelFutureListener.CLOSE);
  }
}
