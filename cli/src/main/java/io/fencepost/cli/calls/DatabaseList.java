package io.fencepost.cli.calls;

import io.fencepost.node.placement.DatabaseChanges;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.PlacementView;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A command's way to a running cluster's list of databases. */
public final class DatabaseList implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final long PAUSE_MILLIS = 50;

  private final PlacementCalls placement;
  private final StatusSource status;

  public DatabaseList(Endpoints endpoints) {
    placement = new PlacementCalls(endpoints);
    status = new StatusSource(endpoints);
  }

  /** The latest, from the placement group's leader. */
  public Charter charter() throws InterruptedException {
    return placement.describe().getCharter();
  }

  public Optional<Charter> tryCharter() throws InterruptedException {
    return placement.tryDescribe().map(PlacementView::getCharter);
  }

  public static Database named(String name, Charter charter) {
    List<String> names = charter.getDatabasesList().stream().map(Database::getName).toList();
    return charter.getDatabases(QueueControls.indexOf(name, names));
  }

  /** What becomes of updates that name it. */
  public static String standingOf(Database database) {
    if (database.getClosed()) {
      return "refused, since it is being removed";
    }
    return database.getImporting() ? "taken, while its rows are imported" : "taken";
  }

  /** What placement would make of the wish. It throws the refusal, if that is what it would be. */
  public static Charter foresee(Charter charter, PlacementChange.Builder wish) {
    try {
      return DatabaseChanges.grant(charter, wish.build());
    } catch (StatusRuntimeException refusal) {
      throw new IllegalArgumentException(NodeLinks.explain(refusal), refusal);
    }
  }

  /** Changes one database, and returns it as it is now listed, once every shard has that. */
  public Database update(String name, UnaryOperator<Database.Builder> change)
      throws InterruptedException {
    Database.Builder changed = change.apply(named(name, charter()).toBuilder());
    return named(name, change(PlacementChange.newBuilder().setReplaceDatabase(changed)));
  }

  /** Returns once every shard has the change. */
  public Charter change(PlacementChange.Builder wish) throws InterruptedException {
    return awaitEveryShard(record(wish));
  }

  public Charter awaitEveryShard(Charter charter) throws InterruptedException {
    if (!await(charter, PATIENCE, any -> true)) {
      throw new IllegalStateException(
          "The change is recorded, but not every shard has it yet. Each takes it up as soon as it has a leader. See `fencepost status`.");
    }
    return charter;
  }

  /** Returns once placement has the change. The shards follow by themselves. */
  public Charter record(PlacementChange.Builder wish) throws InterruptedException {
    return placement.change(wish.build()).getCharter();
  }

  /** Whether, in time, every shard goes by that charter's list or a later one, and this holds. */
  public boolean await(Charter charter, Duration patience, Predicate<ClusterStatus> holds)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (true) {
      Optional<ClusterStatus> now = status.tryFetch().filter(it -> hasReachedAll(charter, it));
      if (now.filter(holds).isPresent()) {
        return true;
      } else if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  private static boolean hasReachedAll(Charter charter, ClusterStatus status) {
    return status.complete()
        && status.shards().stream()
            .allMatch(shard -> shard.databasesVersion() >= charter.getDatabasesVersion());
  }

  @Override
  public void close() {
    placement.close();
  }
}
