package io.fencepost.harness.bench;

import io.fencepost.harness.Words;
import io.fencepost.harness.rate.RateSearch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A report as people read it. A column with nothing in it is left out. */
public final class ReportTable {
  private static final String NOTHING = "-";

  private ReportTable() {}

  public static String of(Report report) {
    List<String> sections =
        new ArrayList<>(
            List.of(
                title(report),
                streams(report),
                report.peer() == null ? databases(report) : peer(report)));
    if (report.streams().values().stream().anyMatch(stream -> !stream.variants().isEmpty())) {
      sections.add(variants(report));
    }
    if (!report.faults().isEmpty()) {
      sections.add(faults(report));
    }
    if (report.stress() != null) {
      sections.add(stress(report.stress()));
    }
    sections.add(resources(report));
    if (report.rateSteps() != null) {
      sections.add(search(report.rateSteps(), report.highestRate()));
    }
    sections.add(report.verdict().toString());
    return String.join("\n\n", sections);
  }

  static String title(Report report) {
    return report.workload() + (report.scale() == 1 ? "" : " at scale " + report.scale());
  }

  private static String peer(Report report) {
    return "Peer:      %s\n           It delivers its outbox to no database, which favours it."
        .formatted(report.peer());
  }

  private static String streams(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        row(
            "stream (waits in ms)",
            "completed",
            "failed",
            "stalled",
            "abandoned",
            "a second",
            "p50",
            "p99",
            "p99.9",
            "max",
            "busiest p99",
            "handoff p99",
            "expiry max"));
    StringBuilder failures = new StringBuilder();
    report
        .streams()
        .forEach(
            (name, stream) -> {
              rows.add(
                  row(
                      name,
                      stream.completed(),
                      stream.failed(),
                      stream.stalled() == 0 ? null : stream.stalled(),
                      stream.abandoned() == 0 ? null : stream.abandoned(),
                      Math.round(stream.perSecond()),
                      stream.p50Ms(),
                      stream.p99Ms(),
                      stream.p999Ms(),
                      stream.maxMs(),
                      stream.busiestP99Ms(),
                      stream.handoffP99Ms(),
                      stream.expiryHandoffMaxMs()));
              if (stream.failed() > 0) {
                failures.append("\n").append(name + " failed with " + stream.failures());
              }
            });
    return table(rows) + failures;
  }

  private static String variants(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        row(
            "variant",
            "completed",
            "failed",
            "p50",
            "p99",
            "p99.9",
            "busiest p99",
            "stolen cores"));
    for (var stream : report.streams().entrySet()) {
      for (var named : stream.getValue().variants().entrySet()) {
        Report.Variant it = named.getValue();
        rows.add(
            row(
                stream.getKey() + " " + named.getKey(),
                it.completed(),
                it.failed(),
                it.p50Ms(),
                it.p99Ms(),
                it.p999Ms(),
                it.busiestP99Ms(),
                it.stolenCores()));
      }
    }
    return table(rows);
  }

  private static String databases(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        row(
            "database (lag in ms)",
            "a second",
            "p50",
            "p99",
            "peak pending",
            "catch-up s",
            "catch-up/s",
            "fresh p50",
            "fresh p99",
            "untied p50",
            "untied p99"));
    report
        .databases()
        .forEach(
            (name, database) ->
                rows.add(
                    row(
                        name,
                        database.perSecond(),
                        database.lagP50Ms(),
                        database.lagP99Ms(),
                        database.peakPending(),
                        database.catchUpS(),
                        database.catchUpPerSecond(),
                        database.freshP50Ms(),
                        database.freshP99Ms(),
                        database.untiedP50Ms(),
                        database.untiedP99Ms())));
    StringBuilder text = new StringBuilder(table(rows));
    report
        .plainJdbc()
        .forEach(
            (name, rates) ->
                text.append(
                    "\nPlain JDBC into %s, rows a second: %s".formatted(name, plain(rates))));
    return text.toString();
  }

  private static String plain(Map<Integer, Long> ratesByConnections) {
    return ratesByConnections.entrySet().stream()
        .map(it -> "%,d on %s".formatted(it.getValue(), Words.count(it.getKey(), "connection")))
        .collect(Collectors.joining(", "));
  }

  private static String faults(Report report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(row("fault", "hit", "at s", "unavailable ms"));
    for (Report.Fault fault : report.faults()) {
      rows.add(
          row(
              fault.kind() + " " + fault.target(),
              String.join(",", fault.victims()),
              fault.at(),
              fault.unavailableMs()));
    }
    return table(rows) + (report.growth() == null ? "" : "\n" + growth(report.growth()));
  }

  private static String stress(Report.Stress stress) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(row("seconds", "offered/s", "answered/s", "failed", "unknown", "p99 ms"));
    for (Report.Span span : stress.course()) {
      int seconds = span.until() - span.from();
      rows.add(
          row(
              span.from() + " to " + span.until(),
              span.offered() / seconds,
              span.answered() / seconds,
              span.failed() == 0 ? null : span.failed(),
              span.unknown() == 0 ? null : span.unknown(),
              span.p99Ms()));
    }
    StringBuilder text = new StringBuilder(table(rows));
    if (stress.capacity() != null) {
      text.append("\nCapacity:  ").append(cell(stress.capacity())).append(" a second");
    }
    for (Report.Limit limit : stress.limits()) {
      text.append(limit.held() ? "\nHeld:      " : "\nMISSED:    ").append(limit);
    }
    return text.toString();
  }

  private static String growth(Report.Growth growth) {
    return "Grew to %d nodes and %d shards, and was %s."
        .formatted(
            growth.nodes(),
            growth.shards(),
            growth.balancedAt() == null
                ? "NOT balanced again when the traffic ended"
                : "balanced again at " + growth.balancedAt() + " s");
  }

  private static String resources(Report report) {
    Report.Nodes nodes = report.nodes();
    Report.Generator generator = report.generator();
    return String.join(
        "\n",
        "Nodes:     %.1f cores, %.0f us an operation; each at most %s%,d MB resident, %,d MB disk"
            .formatted(
                nodes.cores(),
                nodes.cpuUsPerOp(),
                report.peer() == null ? "%,d MB heap, ".formatted(nodes.peakHeapMb()) : "",
                nodes.peakRssMb(),
                nodes.peakDiskMb()),
        "Generator: %.1f cores, %.2f the busiest thread; started operations late by %s ms at p99, %s ms at most; %,d failed before the timing"
            .formatted(
                generator.cores(),
                generator.busiestThread(),
                cell(generator.lateP99Ms()),
                cell(generator.lateMaxMs()),
                generator.untimedFailures()),
        of(report.machine()) + network(report.network()),
        stolen(report.machine())
            + nodes.culprits().stream()
                .map(it -> "\nCulprit:   " + it)
                .collect(Collectors.joining()));
  }

  private static String stolen(Report.Machine machine) {
    return "Stolen:    the host took %.2f cores%s"
        .formatted(
            machine.stolenCores(),
            machine.comparable()
                ? ""
                : ", so these waits are USELESS FOR COMPARING with another run's");
  }

  public static String of(Report.Machine machine) {
    return "Machine:   %d cores%s; fsync p50 %.2f ms, p99 %.2f ms; round trip %.3f ms"
        .formatted(
            machine.cores(),
            machine.pinned() ? ", with threads pinned" : "",
            machine.fsyncP50Ms(),
            machine.fsyncP99Ms(),
            machine.roundTripMs());
  }

  private static String network(Report.@Nullable Network network) {
    return network == null
        ? ""
        : "\nNetwork:   load and stores on %d machines, clocks within %.2f ms; round trips in ms %s"
            .formatted(network.loadMachines(), network.clockSkewMs(), network.nodeRoundTripMs());
  }

  private static String search(List<RateSearch.Step> steps, @Nullable Long highestRate) {
    StringBuilder text = new StringBuilder();
    steps.forEach(step -> text.append(step).append('\n'));
    return text
        + "Highest rate: "
        + cell(highestRate)
        + " a second. The tables show the last step.";
  }

  private static List<String> row(@Nullable Object... values) {
    return Arrays.stream(values).map(ReportTable::cell).toList();
  }

  private static String cell(@Nullable Object value) {
    if (value instanceof Double number) {
      return number == Report.INFINITE_MILLIS
          ? "inf"
          : (number < 10 ? "%.2f" : number < 1000 ? "%.1f" : "%,.0f").formatted(number);
    }
    if (value instanceof Long count) {
      return "%,d".formatted(count);
    }
    return value == null ? NOTHING : value.toString();
  }

  private static String table(List<List<String>> rows) {
    List<StringBuilder> lines = rows.stream().map(row -> new StringBuilder()).toList();
    for (int column = 0; column < rows.get(0).size(); column++) {
      int index = column;
      List<String> cells = rows.stream().map(row -> row.get(index)).toList();
      if (cells.stream().skip(1).allMatch(NOTHING::equals)) {
        continue;
      }
      int width = cells.stream().mapToInt(String::length).max().orElseThrow();
      String format = column == 0 ? "%-" + width + "s" : "  %" + width + "s";
      for (int row = 0; row < rows.size(); row++) {
        lines.get(row).append(format.formatted(cells.get(row)));
      }
    }
    return String.join("\n", lines);
  }
}
