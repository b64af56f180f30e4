package io.fencepost.cli;

import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.ControlRequest;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.QueueControl;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "database",
    description = "Shows and steers the delivery of updates to each database.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database pause pharmacy",
      "  fencepost database cap pharmacy 20000",
      "  fencepost database resume pharmacy"
    })
final class DatabaseCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long PAUSE_MILLIS = 200;

  @Command(name = "list", description = "Shows each database's state and lag.")
  void list(@Mixin Endpoints endpoints) throws InterruptedException {
    System.out.print(StatusText.databases(new StatusSource(endpoints).fetch()));
  }

  @Command(
      name = "pause",
      description = "Holds all deliveries to a database. Its updates are kept.")
  void pause(@Mixin Endpoints endpoints, @Parameters(paramLabel = "NAME") String name)
      throws InterruptedException {
    control(endpoints, name, shard -> QueueControl.newBuilder().setPaused(true));
    System.err.println(name + " is paused.");
  }

  @Command(name = "resume", description = "Lets deliveries to a paused database go on.")
  void resume(@Mixin Endpoints endpoints, @Parameters(paramLabel = "NAME") String name)
      throws InterruptedException {
    control(endpoints, name, shard -> QueueControl.newBuilder().setPaused(false));
    System.err.println(name + " is no longer paused.");
  }

  @Command(name = "cap", description = "Limits how fast a database's backlog is delivered.")
  void cap(
      @Mixin Endpoints endpoints,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(
              paramLabel = "RATE",
              description = "Updates a second, shared by the shards. 0 lifts the cap.")
          int rate)
      throws InterruptedException {
    if (rate < 0) {
      throw new IllegalArgumentException("The rate cannot be negative. Give 0 to lift the cap.");
    }
    control(
        endpoints,
        name,
        shard -> QueueControl.newBuilder().setCatchUpCap(rate == 0 ? 0 : shareOf(rate, shard)));
    System.err.println(
        name + (rate == 0 ? " has no cap." : " is capped at " + rate + " a second."));
  }

  @Command(
      name = "parked",
      description = "Lists entities whose updates are held back from a database, and why.")
  void parked(@Mixin Endpoints endpoints, @Parameters(paramLabel = "NAME") String name)
      throws InterruptedException {
    List<ClusterStatus.Database> databases = new StatusSource(endpoints).fetch().databases();
    ClusterStatus.Database database =
        databases.get(indexOf(name, databases.stream().map(ClusterStatus.Database::name).toList()));
    TextTable table = new TextTable("ENTITY", "REASON", "TOKEN>", "DATABASE'S TOKEN>", "MESSAGE");
    for (ClusterStatus.ParkedChain chain : database.parkedChains()) {
      table.add(
          chain.entity(),
          chain.reason(),
          Long.toString(chain.token()),
          Long.toString(chain.databaseToken()),
          chain.message());
    }
    System.out.print(table);
    System.err.printf(
        "%d of %d parked entities shown.%n", database.parkedChains().size(), database.parked());
    if (database.parked() > 0) {
      System.err.printf(
          "Once the database is put right, run `fencepost database retry %s`.%n", name);
    }
    if (!database.complete()) {
      throw new IllegalStateException("Some shards have no leader, so there may be more.");
    }
  }

  @Command(name = "retry", description = "Offers a database its parked updates again.")
  void retry(@Mixin Endpoints endpoints, @Parameters(paramLabel = "NAME") String name)
      throws InterruptedException {
    control(endpoints, name, shard -> QueueControl.newBuilder().setRetryParked(true));
    System.err.println("The parked updates of " + name + " are offered again.");
  }

  private static int indexOf(String name, List<String> names) {
    if (!names.contains(name)) {
      throw new IllegalArgumentException(
          "There is no database '%s'. The databases are: %s."
              .formatted(name, String.join(", ", names)));
    }
    return names.indexOf(name);
  }

  private static int shareOf(int rate, ClusterStatus.Shard shard) {
    double width = (double) (shard.range().until() - shard.range().from());
    return (int) Math.max(1, Math.round(rate * width / KeyHash.SPACE));
  }

  /**
   * Each shard logs the wish by itself, and a child that is split off later inherits it. One that
   * was split off meanwhile shows in the next status, so this goes on until that has no new shard.
   */
  private static void control(
      Endpoints endpoints, String name, Function<ClusterStatus.Shard, QueueControl.Builder> wish)
      throws InterruptedException {
    StatusSource source = new StatusSource(endpoints);
    ClusterStatus status = source.fetch();
    indexOf(name, status.databases().stream().map(ClusterStatus.Database::name).toList());
    Set<ClusterStatus.Range> told = new HashSet<>();
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    try (NodeLinks links = new NodeLinks()) {
      while (true) {
        for (ClusterStatus.Shard shard : untold(status, told)) {
          QueueControl control = wish.apply(shard).setDatabase(name).build();
          if (tellLeader(links, status, shard, control)) {
            told.add(shard.range());
          }
        }
        status = source.fetch();
        if (status.complete() && untold(status, told).isEmpty()) {
          return;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "Some shards have no leader, and may not have taken this up. See `fencepost status`, and run the command again.");
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    }
  }

  private static List<ClusterStatus.Shard> untold(
      ClusterStatus status, Set<ClusterStatus.Range> told) {
    return status.shards().stream().filter(shard -> !told.contains(shard.range())).toList();
  }

  private static boolean tellLeader(
      NodeLinks links, ClusterStatus status, ClusterStatus.Shard shard, QueueControl control) {
    ControlRequest request =
        ControlRequest.newBuilder().setShard(shard.id()).setControl(control).build();
    return status.nodes().stream()
        .filter(node -> node.name().equals(shard.leader()))
        .anyMatch(leader -> tell(links, leader.address(), request));
  }

  private static boolean tell(NodeLinks links, String address, ControlRequest request) {
    try {
      links.admin(address).control(request);
      return true;
    } catch (StatusRuntimeException failed) {
      if (failed.getStatus().getCode() == Status.Code.INVALID_ARGUMENT) {
        throw new IllegalArgumentException(NodeLinks.explain(failed), failed);
      }
      return false;
    }
  }
}
