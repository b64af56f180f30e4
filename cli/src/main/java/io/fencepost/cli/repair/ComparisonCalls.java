package io.fencepost.cli.repair;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.QueueControls;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ComparisonGrpc.ComparisonBlockingStub;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.ListRowsRequest;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.Witness;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Takes calls to whichever node leads a key hash, through elections and splits. Thread-safe. */
public final class ComparisonCalls implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long PAUSE_MILLIS = 200;

  /** A node refuses any more. */
  static final int CALLS_OF_A_NODE = 4;

  private final NodeLinks links = new NodeLinks();
  private final Map<String, Semaphore> placesByAddress = new ConcurrentHashMap<>();
  private final StatusSource source;
  private volatile ClusterStatus status;

  public ComparisonCalls(Endpoints endpoints) throws InterruptedException {
    source = new StatusSource(endpoints);
    status = source.fetch();
    source.alsoAsk(status.nodes());
  }

  ClusterStatus status() {
    return status;
  }

  /** They too go on if the nodes that the operator named have died. */
  ParkingCalls parking(String database) throws InterruptedException {
    return new ParkingCalls(source, database);
  }

  /** As far as the last status knows. A shard's first hash never changes. */
  ClusterStatus.Shard shardOf(long keyHash) {
    return status.shards().stream()
        .filter(shard -> shard.range().from() <= keyHash)
        .max(Comparator.comparingLong(shard -> shard.range().from()))
        .orElseThrow(ComparisonCalls::leaderless);
  }

  /** Good for one call, inside {@link #persist}. */
  ComparisonBlockingStub leaderOf(long keyHash) {
    return links.comparison(addressOfLeader(keyHash));
  }

  /** As {@link #leaderOf}, for callers on several threads. Each waits until that node has room. */
  <T> T inTurnAt(long keyHash, Function<ComparisonBlockingStub, T> call) {
    String address = addressOfLeader(keyHash);
    Semaphore places =
        placesByAddress.computeIfAbsent(address, it -> new Semaphore(CALLS_OF_A_NODE, true));
    places.acquireUninterruptibly();
    try {
      return call.apply(links.comparison(address));
    } finally {
      places.release();
    }
  }

  /** Inside {@link #persist}. Any node would do, and a leader is known to be up. */
  List<HeldRow> rowsAfter(ListRowsRequest.Builder request, String database) {
    String address = addressOfLeader(0);
    Identity node = links.admin(address).identify(IdentifyRequest.getDefaultInstance());
    described(database, node.getCharter()).ifPresent(request::setDatabase);
    return links.rows(address).listRows(request.build()).getRowsList();
  }

  /** Repeats the call until it is answered, and says what went wrong each time. */
  <T> T persist(Supplier<T> call, Consumer<String> troubled) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      ClusterStatus tried = status;
      try {
        return call.get();
      } catch (StatusRuntimeException failed) {
        String why = NodeLinks.explain(failed);
        if (failed.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
          throw new IllegalArgumentException(why, failed);
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "No progress for %d s (%s). See `fencepost status`. It is safe to run this again."
                  .formatted(PATIENCE.toSeconds(), why),
              failed);
        }
        troubled.accept(why);
        Thread.sleep(PAUSE_MILLIS);
        refresh(tried);
      }
    }
  }

  public synchronized void control(String database, QueueControl wish) throws InterruptedException {
    QueueControls.send(source, database, shard -> wish.toBuilder());
  }

  /** Those that are raised just now, in every shard. */
  List<RestoreAlarm> alarms(String database) throws InterruptedException {
    return queue(database).restoreAlarms().stream().map(ComparisonCalls::logged).toList();
  }

  /** As every shard has it just now. */
  public ClusterStatus.Database queue(String database) throws InterruptedException {
    refresh(status);
    List<ClusterStatus.Database> all = persist(this::completeStatus, trouble -> {}).databases();
    return all.get(
        QueueControls.indexOf(database, all.stream().map(ClusterStatus.Database::name).toList()));
  }

  List<Listing> listingsOf(String database) {
    return described(database).map(Listing::allOf).orElse(List.of(Listing.ROWS));
  }

  Optional<Database> described(String database) {
    return described(database, charter());
  }

  private Charter charter() {
    return links.charter(status.nodes().stream().map(ClusterStatus.Node::address).toList());
  }

  void requireListed(String database) {
    QueueControls.indexOf(
        database, status.databases().stream().map(ClusterStatus.Database::name).toList());
  }

  /** A leader of an earlier version would overwrite values that nobody has seen. */
  void requireRepairable(String database) {
    requireListed(database);
    status.nodes().stream()
        .filter(node -> !node.state().equals("unreachable"))
        .forEach(node -> links.refuseEarlierRelease(node.address()));
  }

  boolean isImporting(String database) {
    return described(database).filter(Database::getImporting).isPresent();
  }

  @Override
  public void close() {
    links.close();
  }

  private ClusterStatus completeStatus() {
    ClusterStatus latest = status;
    if (!latest.complete()) {
      throw leaderless();
    }
    return latest;
  }

  private static RestoreAlarm logged(ClusterStatus.RestoreAlarm shown) {
    Witness.Builder lost =
        Witness.newBuilder()
            .setSlot(shown.slot())
            .setEntity(shown.entity())
            .setToken(shown.token());
    return RestoreAlarm.newBuilder()
        .setLost(lost)
        .setDatabaseToken(shown.databaseToken())
        .setNoticedMs(shown.noticedMs())
        .build();
  }

  private String addressOfLeader(long keyHash) {
    links.expect(status);
    String leader = shardOf(keyHash).leader();
    return status.nodes().stream()
        .filter(node -> node.name().equals(leader))
        .findAny()
        .orElseThrow(ComparisonCalls::leaderless)
        .address();
  }

  private static Optional<Database> described(String name, Charter charter) {
    return charter.getDatabasesList().stream().filter(it -> it.getName().equals(name)).findAny();
  }

  private synchronized void refresh(ClusterStatus tried) throws InterruptedException {
    if (status.equals(tried)) {
      status = source.tryFetch().orElse(tried);
      source.alsoAsk(status.nodes());
    }
  }

  private static StatusRuntimeException leaderless() {
    return Status.UNAVAILABLE.withDescription("A shard has no leader.").asRuntimeException();
  }
}
