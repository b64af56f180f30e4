package io.fencepost.node.api;

import io.fencepost.core.request.Caller;
import io.fencepost.node.loop.Loop;
import io.fencepost.node.loop.Stage;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.LoopLag;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Sender;
import io.fencepost.protocol.wire.Frame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's stream, whatever carries it. Its event loop reads requests and hands them to the
 * shards. The shards' threads queue answers, and all that are queued when the loop gets to them
 * leave in one write.
 */
final class Exchange implements Caller {
  /** A client that leaves this much unread is not read from, and flow control holds it back. */
  private static final long PAUSE_BYTES = 1 << 20;

  /**
   * One that then reads nothing for this long loses its stream, and the node gets the memory back.
   */
  static final Duration STALL_LIMIT = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  /** What carries a stream. It is called on the stream's event loop. */
  interface Carrier {
    /** Runs {@code whenWritten} on the loop once the bytes have left, or never if they cannot. */
    void write(byte[] frames, Runnable whenWritten);

    /** Reading may go on, after {@link Exchange#afterReading} said that it may not. */
    void resume();

    /** All that was queued has been written. */
    void drained();

    void abort();

    /** A gRPC stream has room for nothing but responses. */
    default boolean carriesMaps() {
      return false;
    }
  }

  /** A request that still waits in a shard keeps its stream, but must not keep what carried it. */
  private static final class Aborted implements Carrier {
    @Override
    public void write(byte[] frames, Runnable whenWritten) {}

    @Override
    public void resume() {}

    @Override
    public void drained() {}

    @Override
    public void abort() {}
  }

  private final Exchanges exchanges;
  private final String name;
  private final Supplier<ScheduledExecutorService> loop;
  private final Outbox outbox;
  private final Runnable writer = this::write;
  private final AtomicBoolean watchedForStall = new AtomicBoolean();
  private volatile boolean gone;
  private volatile Carrier carrier;
  private volatile Runnable wakeWriter;

  // Only the event loop touches the rest.
  private final Unanswered unanswered;
  private @Nullable Sender sender;
  private int halfReadBytes;
  private boolean paused;
  private long writes;
  private boolean dropped;
  private @Nullable Future<?> stallCheck;

  /**
   * @param loop gives another only between {@link #tryLeaveLoop} and {@link #arrivedOnLoop}
   */
  Exchange(
      Exchanges exchanges, String name, Supplier<ScheduledExecutorService> loop, Carrier carrier) {
    this.exchanges = exchanges;
    this.name = name;
    this.loop = loop;
    this.carrier = carrier;
    wakeWriter = wakerOnThisLoop();
    outbox = exchanges.newOutbox();
    unanswered = exchanges.newUnanswered(name, () -> LoopLag.nanosOf(loop.get()));
  }

  @Override
  public void answer(Response response) {
    send(Frame.message(response));
  }

  @Override
  public boolean isGone() {
    return gone;
  }

  @Override
  public String name() {
    return name;
  }

  /** Any thread may call. */
  void send(Frame frame) {
    if (outbox.add(frame)) {
      wakeWriter.run();
    }
    if (outbox.heldBytes() > PAUSE_BYTES && !watchedForStall.getAndSet(true)) {
      onLoop(this::watchForStall);
    }
    exchanges.enforceBudget();
  }

  /** Any thread may call. */
  void offer(ClusterMap news) {
    if (carrier.carriesMaps()) {
      send(new Frame(Frame.MAP, news));
    }
  }

  long heldBytes() {
    return outbox.heldBytes();
  }

  /** Takes and gives nothing more, but leaves the carrier open for a last word. */
  void stop() {
    gone = true;
    outbox.seal();
  }

  /** Lets go of all that the stream holds, without a word to the client. Any thread may call. */
  void drop() {
    gone = true;
    outbox.close();
    exchanges.remove(this);
    onLoop(
        () -> {
          dropped = true;
          if (stallCheck != null) {
            stallCheck.cancel(false);
          }
          unanswered.clear();
          carrier.abort();
          // Its unfinished frame is no longer counted.
          carrier = new Aborted();
        });
  }

  /** All later requests are that party's. Null stands for a port without TLS. */
  void identify(@Nullable Sender party) {
    sender = party;
  }

  void received(Request claimed) {
    Request request = Senders.stamp(claimed, sender);
    if (request.hasCancel()) {
      if (unanswered.contains(request.getId())) {
        exchanges.submit(request, this);
      }
    } else if (unanswered.tryAdd(request)) {
      exchanges.submit(request, this);
    } else {
      answer(Response.newBuilder().setId(request.getId()).setFailure(Admission.BUSY).build());
    }
  }

  /** Counts the bytes of an unfinished frame, and returns whether more may be read. */
  boolean afterReading(int nowHalfReadBytes) {
    if (nowHalfReadBytes != halfReadBytes) {
      outbox.hold(nowHalfReadBytes - halfReadBytes);
      halfReadBytes = nowHalfReadBytes;
      exchanges.enforceBudget();
    }
    paused = isBackedUp();
    return !paused;
  }

  boolean owesNothing() {
    return unanswered.isEmpty() && outbox.isIdle();
  }

  /** It succeeds only while nothing is being written. Answers then wait for the arrival. */
  boolean tryLeaveLoop() {
    return outbox.tryHoldWriter();
  }

  void arrivedOnLoop() {
    wakeWriter = wakerOnThisLoop();
    wakeWriter.run();
  }

  /** The task follows a stream that moves before its turn. Any thread may call. */
  void onLoop(Runnable task) {
    ScheduledExecutorService asked = loop.get();
    asked.execute(
        () -> {
          if (asked.equals(loop.get())) {
            task.run();
          } else {
            onLoop(task);
          }
        });
  }

  private Runnable wakerOnThisLoop() {
    return Loop.current()
        .<Runnable>map(own -> own.duty(Stage.CLIENTS, this::writeOrDrop)::wake)
        .orElse(() -> onLoop(writer));
  }

  private boolean isBackedUp() {
    return outbox.heldBytes() - halfReadBytes > PAUSE_BYTES;
  }

  private void watchForStall() {
    if (dropped) {
      return;
    }
    long writesBefore = writes;
    stallCheck =
        loop.get()
            .schedule(
                () -> onLoop(() -> dropIfStalled(writesBefore)),
                STALL_LIMIT.toSeconds(),
                TimeUnit.SECONDS);
  }

  private void dropIfStalled(long writesBefore) {
    watchedForStall.set(false);
    if (!isBackedUp()) {
      return;
    }
    if (writes == writesBefore) {
      LOG.warn("Closing the stream of {}, which has stopped reading its answers", name);
      drop();
    } else if (!watchedForStall.getAndSet(true)) {
      watchForStall();
    }
  }

  private Frame settle(Frame frame) {
    return frame.body() instanceof Response response && !response.hasLeaderChanged()
        ? Frame.message(unanswered.settle(response))
        : frame;
  }

  /** What goes wrong with one stream must not stop the loop. */
  private void writeOrDrop() {
    try {
      write();
    } catch (RuntimeException thrown) {
      LOG.warn("Closing the stream of {}", name, thrown);
      drop();
    }
  }

  private void write() {
    writes++;
    List<Frame> batch = outbox.take();
    if (batch.isEmpty()) {
      carrier.drained();
    } else {
      batch.replaceAll(this::settle);
      carrier.write(Frame.encode(batch), writer);
    }
    if (paused && !isBackedUp()) {
      paused = false;
      carrier.resume();
    }
  }
}
