package io.fencepost.node.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.fencepost.node.fitness.SpareTime;
import io.fencepost.protocol.PeerWire.CopyReply;
import io.fencepost.protocol.PeerWire.CopyRequest;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.protocol.PeerWire.LentFile;
import io.fencepost.raft.NodeId;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.IntConsumer;

/**
 * Runs the copies that this node takes. Large ones take turns, since a copy that ends soon is
 * seldom overtaken by the next snapshot. Small ones never wait behind those.
 */
final class Copies implements AutoCloseable {
  record Reply(CopyReply head, ByteString part) {}

  private interface Step {
    void run() throws IOException, CopyException;
  }

  /** A voter that rebuilds leaves its shard one fault from stopping. A learner has time. */
  private static final int LEARNER_BYTES_PER_SECOND = 64 << 20;

  private static final int LOOK_MILLIS = 50;
  private static final int LOOKS_TO_ASK_AGAIN = 1_000 / LOOK_MILLIS;

  /** While a replica copies, it takes no other leader's offer. */
  private static final int LOOKS_FOR_THE_UNHEARD = 1_000 / LOOK_MILLIS;

  private static final int MOST_LOOKS = 30_000 / LOOK_MILLIS;

  private final NodeId self;
  private final Receiver receiver;
  private final IntConsumer nodePace;
  private final ExecutorService small = newPool("copy-in-small");
  private final ExecutorService large = newPool("copy-in-large");
  private final Map<Long, CompletableFuture<Reply>> asked = new ConcurrentHashMap<>();

  /** By group. Each is done once no thread is at the draft, which may be after it is called off. */
  private final Map<Integer, CompletableFuture<Void>> latest = new ConcurrentHashMap<>();

  Copies(NodeId self, Receiver receiver, SpareTime spareTime) {
    nodePace = spareTime.newPace();
    this.self = self;
    this.receiver = receiver;
  }

  private static ExecutorService newPool(String name) {
    return Executors.newFixedThreadPool(2, new DefaultThreadFactory(name, true));
  }

  CompletableFuture<Void> begin(Copy.Order order) {
    Errand errand = new Errand(order);
    CompletableFuture<Void> before = latest.put(order.group(), errand.over);
    (before == null ? CompletableFuture.completedFuture(null) : before)
        .thenRun(() -> errand.runOn(small, errand::begin));
    return errand.result;
  }

  void answered(CopyReply head, ByteString part) {
    CompletableFuture<Reply> reply = asked.get(head.getId());
    if (reply != null) {
      reply.complete(new Reply(head, part));
    }
  }

  /** The same process may open the drafts again, so it leaves no thread at them. */
  @Override
  public void close() {
    small.shutdown();
    large.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(small);
    Uninterruptibles.awaitTerminationUninterruptibly(large);
  }

  /** One copy's way through the pools, and its talk with the lender. */
  private final class Errand implements Copy.Source {
    final CompletableFuture<Void> result = new CompletableFuture<>();
    final CompletableFuture<Void> over = new CompletableFuture<>();
    private final Copy.Order order;
    private final RateLimiter learnerPace = RateLimiter.create(LEARNER_BYTES_PER_SECOND);

    Errand(Copy.Order order) {
      this.order = order;
    }

    void begin() throws IOException, CopyException {
      if (!order.lender().isHeard()) {
        throw new CopyException(order.lender().id + " is not heard");
      }
      Copy copy = new Copy(order, this, listFiles());
      Step rest =
          () -> {
            copy.run();
            result.complete(null);
            end();
          };
      if (copy.isSmall()) {
        rest.run();
      } else {
        runOn(large, rest);
      }
    }

    private List<LentFile> listFiles() throws CopyException {
      CopyReply page = ask(CopyRequest.newBuilder()).head();
      List<LentFile> files = new ArrayList<>(page.getFilesList());
      while (page.getMore() && page.getFilesCount() > 0) {
        page = ask(CopyRequest.newBuilder().setAfter(files.get(files.size() - 1).getName())).head();
        files.addAll(page.getFilesList());
      }
      return files;
    }

    void runOn(ExecutorService pool, Step step) {
      try {
        pool.execute(() -> Sockets.runOrStop(() -> run(step)));
      } catch (RejectedExecutionException closing) {
        fail(new CopyException("this node is closing"));
      }
    }

    private void run(Step step) {
      try {
        requireWanted();
        step.run();
      } catch (IOException | CopyException | RuntimeException e) {
        fail(e);
      }
    }

    private void fail(Exception why) {
      result.completeExceptionally(why);
      end();
    }

    private void end() {
      latest.remove(order.group(), over);
      over.complete(null);
    }

    private void requireWanted() throws CopyException {
      if (result.isDone() || small.isShutdown()) {
        throw new CopyException("it was called off");
      }
    }

    @Override
    public boolean hasRoomFor(long lackingBytes, long copiedBytes) {
      return receiver.hasRoomForCopy(order.group(), lackingBytes, copiedBytes);
    }

    @Override
    public Reply ask(CopyRequest.Builder request) throws CopyException {
      long id = ThreadLocalRandom.current().nextLong();
      request
          .setId(id)
          .setGroup(order.group())
          .setHistory(order.history())
          .setIndex(order.snapshot().index());
      CompletableFuture<Reply> awaited = new CompletableFuture<>();
      asked.put(id, awaited);
      Reply reply;
      try {
        reply = await(Frame.of(Head.newBuilder().setCopyRequest(request)), awaited);
      } finally {
        asked.remove(id);
      }
      if (reply.head.getGone()) {
        throw new CopyException(order.lender().id + " no longer has that snapshot");
      }
      int cost = Parts.costOf(request.getBytes(), reply.head.getHeld());
      nodePace.accept(cost);
      if (!order.snapshot().configuration().members().isVoter(self)) {
        learnerPace.acquire(cost);
      }
      return reply;
    }

    /** For as long as bulk arrives, the answer may be behind it, and is not asked for twice. */
    private Reply await(Frame request, CompletableFuture<Reply> reply) throws CopyException {
      Peer lender = order.lender();
      int quietLooks = LOOKS_TO_ASK_AGAIN;
      int unheardLooks = 0;
      for (int looks = 0; looks < MOST_LOOKS && unheardLooks < LOOKS_FOR_THE_UNHEARD; looks++) {
        requireWanted();
        lender.need();
        if (quietLooks >= LOOKS_TO_ASK_AGAIN && lender.send(Sockets.BEATS, request)) {
          quietLooks = 0;
        }
        long readBefore = lender.bulkRead();
        try {
          return requireNonNull(
              Uninterruptibles.getUninterruptibly(reply, LOOK_MILLIS, MILLISECONDS));
        } catch (TimeoutException | ExecutionException notYet) {
          quietLooks = lender.bulkRead() == readBefore ? quietLooks + 1 : 0;
          unheardLooks = lender.isHeard() ? 0 : unheardLooks + 1;
        }
      }
      throw new CopyException(lender.id + " does not answer");
    }
  }
}
