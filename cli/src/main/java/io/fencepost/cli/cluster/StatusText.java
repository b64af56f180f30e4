package io.fencepost.cli.cluster;

import com.google.common.base.Strings;
import io.fencepost.cli.text.TextTable;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.KeyHash;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A status, laid out for a person. */
public final class StatusText {
  private static final int BAR_WIDTH = 20;

  private StatusText() {}

  public static String of(ClusterStatus status) {
    List<String> sections = new ArrayList<>();
    sections.add("Cluster " + status.clusterId() + "\n" + builds(status));
    sections.add(nodes(status));
    sections.add(shards(status));
    sections.add(placement(status.placement()));
    sections.add(databases(status));
    sections.add(ordered(status));
    sections.add(backup(status.backupAgeMs()));
    sections.add(busiest(status));
    sections.add(findings(status));
    sections.removeIf(String::isEmpty);
    return String.join("\n", sections);
  }

  private static String builds(ClusterStatus status) {
    return status.nodes().stream()
        .map(ClusterStatus.Node::build)
        .filter(build -> !Strings.isNullOrEmpty(build))
        .distinct()
        .collect(Collectors.joining(" and ", "Build ", "\n"));
  }

  public static String databases(ClusterStatus status) {
    TextTable table =
        new TextTable(
            "DATABASE",
            "STATE",
            "PENDING>",
            "BYTES>",
            "OLDEST>",
            "IN/S>",
            "OUT/S>",
            "PARKED>",
            "BUDGET>",
            "KEPT>",
            "CATCH-UP");
    for (ClusterStatus.Database database : status.databases()) {
      table.add(
          database.name(),
          database.state().replace('_', ' ') + (database.wentBack() ? ", WENT BACK" : ""),
          String.format(Locale.ROOT, database.complete() ? "%,d" : ">= %,d", database.pending()),
          bytes(database.pendingBytes()),
          database.pending() == 0 ? "-" : duration(database.oldestMs()),
          Math.round(database.arrivalRate()),
          Math.round(database.drainRate()),
          database.parked(),
          percent(database.budgetUsed()),
          duration(database.keptMs()),
          catchUp(database));
    }
    return table.toString();
  }

  private static String ordered(ClusterStatus status) {
    return status.databases().stream()
        .filter(it -> it.orderedBecause() != null)
        .map(
            it ->
                "%s gets its updates in the order of their commits, since %s.\n"
                    .formatted(it.name(), it.orderedBecause()))
        .collect(Collectors.joining());
  }

  private static String catchUp(ClusterStatus.Database database) {
    String cap =
        database.catchUpCap() == 0
            ? ""
            : String.format(Locale.ROOT, "(cap %,d/s)", database.catchUpCap());
    if (!database.state().equals("catching_up")) {
      return cap;
    }
    Long seconds = database.secondsToGo();
    if (seconds == null && database.parked() > 0) {
      return "held back by parked entities " + cap;
    }
    int done = (int) (database.progress() * BAR_WIDTH);
    return "[%s%s] %s, %s %s"
        .formatted(
            "#".repeat(done),
            "-".repeat(BAR_WIDTH - done),
            percent(database.progress()),
            seconds == null ? "not gaining" : duration(seconds * 1000) + " to go",
            cap);
  }

  static String nodes(ClusterStatus status) {
    TextTable table =
        new TextTable(
            "NODE",
            "STATE",
            "STANDING",
            "ZONE",
            "ADDRESS",
            "LEADS>",
            "HOLDS>",
            "FORMAT>",
            "HEAP>",
            "DISK FREE>",
            "RECOVERY");
    for (ClusterStatus.Node node : status.nodes()) {
      boolean answered = !node.state().equals("unreachable");
      table.add(
          node.name(),
          node.state().replace('_', ' '),
          node.standing(),
          node.zone().isEmpty() ? "-" : node.zone(),
          node.address(),
          share(status.shards().stream().filter(it -> node.name().equals(it.leader()))),
          share(status.shards().stream().filter(it -> it.voters().contains(node.name()))),
          node.format() > 0 ? node.format() : answered ? "older" : "-",
          answered ? bytes(node.heapUsedBytes()) : "-",
          answered ? bytes(node.diskFreeBytes()) : "-",
          node.replicas().stream()
              .map(replica -> recovery(replica, status))
              .filter(text -> !text.isEmpty())
              .collect(Collectors.joining("; ")));
    }
    return table.toString();
  }

  private static String recovery(ClusterStatus.Replica replica, ClusterStatus status) {
    return switch (replica.role()) {
      case "waiting" ->
          replica.lostDisks().isEmpty()
              ? "shard %d waits for %s"
                  .formatted(replica.shard(), String.join(", ", replica.waitingFor()))
              : "shard %d lost its disks on %s"
                  .formatted(replica.shard(), String.join(", ", replica.lostDisks()));
      case "catching_up" ->
          String.format(
              Locale.ROOT,
              "shard %d at entry %,d of %,d%s",
              replica.shard(),
              replica.replayedIndex(),
              replica.targetIndex(),
              copied(replica, status));
      default -> "";
    };
  }

  private static String copied(ClusterStatus.Replica replica, ClusterStatus status) {
    if (replica.copiedBytes() == 0) {
      return "";
    }
    long snapshotBytes =
        status.nodes().stream()
            .flatMap(node -> node.replicas().stream())
            .filter(other -> other.shard() == replica.shard())
            .mapToLong(ClusterStatus.Replica::snapshotBytes)
            .max()
            .orElse(0);
    String whole = snapshotBytes < replica.copiedBytes() ? "" : " of " + bytes(snapshotBytes);
    return ", " + bytes(replica.copiedBytes()) + whole + " copied";
  }

  static String shards(ClusterStatus status) {
    TextTable table =
        new TextTable(
            "SHARD",
            "RANGE",
            "KEYS>",
            "LEADER",
            "TERM>",
            "LOCKED>",
            "WAITING>",
            "RECEIPTS>",
            "VOTERS",
            "LEARNERS");
    for (ClusterStatus.Shard shard : status.shards()) {
      table.add(
          shard.id(),
          "%08x-%08x".formatted(shard.range().from(), shard.range().until() - 1),
          share(Stream.of(shard)),
          Objects.requireNonNullElse(shard.leader(), "none"),
          shard.term(),
          shard.lockedEntities(),
          shard.waiters(),
          shard.receipts() == null ? "-" : percent(shard.receipts().shareUsed()),
          String.join(", ", shard.voters()),
          String.join(", ", shard.learners()));
    }
    return table.toString();
  }

  /** Of all keys. */
  private static String share(Stream<ClusterStatus.Shard> shards) {
    long width = shards.mapToLong(it -> it.range().until() - it.range().from()).sum();
    return String.format(Locale.ROOT, "%.1f%%", 100.0 * width / KeyHash.SPACE);
  }

  static String placement(ClusterStatus.Placement placement) {
    StringBuilder lines = new StringBuilder("Placement group: ");
    lines.append(String.join(", ", placement.voters()));
    if (placement.leader() == null) {
      lines.append(". It has no leader.\n");
    } else {
      lines.append(". Led by ").append(placement.leader());
      lines.append(placement.balanced() ? ". Balanced.\n" : ". Not balanced yet.\n");
    }
    placement.steps().forEach(step -> lines.append("  ").append(step(step)).append('\n'));
    return lines.toString();
  }

  static String step(ClusterStatus.Step step) {
    return TextTable.printable(
        step.description()
            + (step.waitingFor().isEmpty() ? "" : " (waiting: " + step.waitingFor() + ")"));
  }

  private static String backup(@Nullable Long ageMillis) {
    return "Last backup: " + (ageMillis == null ? "none" : duration(ageMillis) + " old") + ".\n";
  }

  private static String busiest(ClusterStatus status) {
    TextTable table = new TextTable("BUSIEST ENTITY", "WAITING>", "HOLDER", "TOKEN");
    for (ClusterStatus.BusyEntity busy : status.busiest()) {
      table.add(busy.entity(), busy.waiters(), busy.holder(), Long.toString(busy.token()));
    }
    return status.busiest().isEmpty() ? "" : table.toString();
  }

  private static String findings(ClusterStatus status) {
    StringBuilder lines = new StringBuilder();
    status
        .alarms()
        .forEach(it -> lines.append("ALARM: ").append(TextTable.printable(it)).append('\n'));
    status
        .warnings()
        .forEach(it -> lines.append("Warning: ").append(TextTable.printable(it)).append('\n'));
    return lines.toString();
  }

  private static String percent(double fraction) {
    return (int) (fraction * 100) + "%";
  }

  static String bytes(long bytes) {
    if (bytes < 1024) {
      return bytes + " B";
    }
    int power = (63 - Long.numberOfLeadingZeros(bytes)) / 10;
    return String.format(
        Locale.ROOT, "%.1f %ciB", bytes / Math.pow(1024, power), "KMGTPE".charAt(power - 1));
  }

  public static String duration(long millis) {
    long seconds = millis / 1000;
    if (seconds == 0) {
      return millis + " ms";
    }
    if (seconds < 120) {
      return seconds + " s";
    }
    return seconds < 3600
        ? "%d min %d s".formatted(seconds / 60, seconds % 60)
        : "%d h %d min".formatted(seconds / 3600, seconds / 60 % 60);
  }
}
