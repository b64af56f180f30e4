package io.fencepost.node.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.RowWait;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.targets.AllowedHosts;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Copies that come back after the relay's patience has run out, as one that a split held does. */
class RelayTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long HELD_MILLIS = 3_100;
  private static final Member SELF = Member.newBuilder().setName("a").build();
  private static final Charter CHARTER =
      Charter.newBuilder()
          .addMembers(SELF)
          .addDatabases(Database.newBuilder().setId(1))
          .addDatabases(Database.newBuilder().setId(2).setImporting(true))
          .addShards(
              ShardLayout.newBuilder()
                  .setRange(HashRange.newBuilder().setUntil(KeyHash.SPACE))
                  .addReplicas("a"))
          .build();
  private static final Response SERVED = Response.newBuilder().setId(1).build();

  private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
  private final Peers peers = new Peers(AllowedHosts.ANY);
  private final Directory directory = new Directory(CHARTER, SELF, List::of, peers);

  @AfterEach
  void close() {
    directory.close();
    peers.close();
    loop.shutdownNow();
  }

  @Test
  void aNewLeaderGetsOneCopyHoweverLateTheNewsComes() {
    assertThat(relayWithLateNewsOf("a"))
        .as("the answer after late news of a leader")
        .succeedsWithin(PATIENCE)
        .isEqualTo(SERVED);
  }

  @Test
  void lateNewsOfALeaderOutOfReachIsNoReasonToGoOn() {
    assertThat(relayWithLateNewsOf("b").thenApply(answer -> answer.getFailure().getCode()))
        .succeedsWithin(PATIENCE)
        .isEqualTo(Code.NO_QUORUM);
  }

  @Test
  void aGrantThatComesAsItsCallerLeavesIsReleased() {
    directory.start();
    await().atMost(PATIENCE).until(() -> directory.view().reachable().contains("a"));
    Response.Builder grant = Response.newBuilder();
    grant.getGrantedBuilder().setToken(7);
    CompletableFuture<Long> released = new CompletableFuture<>();
    Relay.Sender sender =
        (node, copy, timeout) -> {
          if (copy.hasRelease()) {
            released.complete(copy.getRelease().getToken());
          }
          return completedFuture(grant.build());
        };
    Request.Builder lock = Request.newBuilder().setId(1).setEntity("e");
    lock.getLockBuilder();
    Copies copies = new Copies(lock.build(), new WriteIds(entity -> 0L, entity -> 0));

    loop.execute(() -> new Relay(copies, "e", directory, sender, loop).start().cancel(false));

    assertThat(released).as("the token that is released").succeedsWithin(PATIENCE).isEqualTo(7L);
  }

  @Test
  void onlyAReadWhoseLeaderDiedBringsItsWaitForRowsAlong() {
    directory.start();
    await().atMost(PATIENCE).until(() -> directory.view().reachable().contains("a"));
    Request read = Request.newBuilder().setRead(Read.getDefaultInstance()).build();
    Request lock = Request.newBuilder().setLock(Lock.getDefaultInstance()).build();

    assertThat(waitsAfter(read, new IOException()))
        .extracting(RowWait::getDatabase)
        .containsExactly(2);
    assertThat(waitsAfter(read, new CancellationException())).isEmpty();
    assertThat(waitsAfter(lock, new IOException())).isEmpty();
  }

  @Test
  void aLostCopyOfALockIsWithdrawnAndTheNextIsNot() {
    directory.start();
    await().atMost(PATIENCE).until(() -> directory.view().reachable().contains("a"));
    Request lock = Request.newBuilder().setLock(Lock.getDefaultInstance()).build();

    List<Request> sent = sentAfter(lock, new CancellationException());

    assertThat(sent).extracting(Request::hasCancel).containsExactly(false, true, false);
    assertThat(sent.get(1).getId())
        .isEqualTo(sent.get(0).getId())
        .isNotEqualTo(sent.get(2).getId());
  }

  private List<RowWait> waitsAfter(Request request, Exception loss) {
    List<Request> sent = sentAfter(request, loss);
    return sent.get(sent.size() - 1).getRowWaitsList();
  }

  private List<Request> sentAfter(Request request, Exception loss) {
    List<Request> sent = new CopyOnWriteArrayList<>();
    Relay.Sender sender =
        (node, copy, timeout) -> {
          sent.add(copy);
          return sent.size() == 1 ? CompletableFuture.failedFuture(loss) : completedFuture(SERVED);
        };
    Copies copies = new Copies(request, new WriteIds(entity -> 0L, entity -> 0));
    completedFuture(new Relay(copies, "e", directory, sender, loop))
        .thenComposeAsync(Relay::start, loop)
        .join();
    return sent;
  }

  private CompletableFuture<Response> relayWithLateNewsOf(String leader) {
    directory.start();
    await().atMost(PATIENCE).until(() -> directory.view().reachable().contains("a"));
    Response news = notLeader(ShardLeader.newBuilder().setNode(leader).setTerm(2));
    AtomicInteger sent = new AtomicInteger();
    Relay.Sender sender =
        (node, copy, timeout) ->
            switch (sent.incrementAndGet()) {
              case 1 -> completedFuture(notLeader(ShardLeader.newBuilder()));
              case 2 ->
                  new CompletableFuture<Response>()
                      .completeOnTimeout(news, HELD_MILLIS, MILLISECONDS);
              default -> completedFuture(SERVED);
            };
    Request.Builder read = Request.newBuilder().setId(1).setEntity("e");
    read.getReadBuilder();
    Copies copies = new Copies(read.build(), new WriteIds(entity -> 0L, entity -> 0));
    return CompletableFuture.supplyAsync(
            () -> new Relay(copies, "e", directory, sender, loop).start(), loop)
        .join();
  }

  private static Response notLeader(ShardLeader.Builder hint) {
    return Response.newBuilder()
        .setFailure(Failure.newBuilder().setCode(Code.NOT_LEADER).setLeader(hint))
        .build();
  }
}
