package io.fencepost.harness.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.crew.StolenTime;
import io.fencepost.harness.rate.RateSearch;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a benchmark found; {@code workloads/README.md} defines each figure. These names, in snake
 * case, are the JSON report's. A figure is null if there was nothing to measure.
 *
 * @param peer the other system that ran the workload, if it was not Fencepost
 * @param plainJdbc for each department's schema, rows a second by the number of connections
 */
public record Report(
    String workload,
    @Nullable String peer,
    double scale,
    Verdict verdict,
    Map<String, Stream> streams,
    Map<String, Database> databases,
    Map<String, Map<Integer, Long>> plainJdbc,
    List<Fault> faults,
    @Nullable Stress stress,
    @Nullable Growth growth,
    Nodes nodes,
    Generator generator,
    Machine machine,
    @Nullable Network network,
    @Nullable Long highestRate,
    @Nullable List<RateSearch.Step> rateSteps) {

  /**
   * The wait of a failed operation. JSON has no infinity, and null would pass a test for "below".
   */
  public static final double INFINITE_MILLIS = 1e9;

  public record Stream(
      long completed,
      long failed,
      long excused,
      long stalled,
      long abandoned,
      long reruns,
      Map<String, Long> failures,
      double perSecond,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms,
      @Nullable Double p999Ms,
      @Nullable Double maxMs,
      @Nullable Double busiestP99Ms,
      @Nullable Double handoffP99Ms,
      @Nullable Double expiryHandoffMaxMs,
      Map<String, Variant> variants,
      List<StreamWindow> windows) {}

  /** A stream's operations that were due in one variant's turns. */
  public record Variant(
      long completed,
      long failed,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms,
      @Nullable Double p999Ms,
      @Nullable Double busiestP99Ms,
      double stolenCores) {}

  public record StreamWindow(
      double at,
      long completed,
      long failed,
      double p99Ms,
      double maxMs,
      long answered,
      double stolenCores) {}

  public record Database(
      @Nullable Double lagP50Ms,
      @Nullable Double lagP99Ms,
      @Nullable Double freshP50Ms,
      @Nullable Double freshP99Ms,
      @Nullable Double untiedP50Ms,
      @Nullable Double untiedP99Ms,
      long perSecond,
      long peakPending,
      @Nullable Double catchUpS,
      @Nullable Long catchUpPerSecond,
      List<DatabaseWindow> windows) {}

  public record DatabaseWindow(
      int at, long pending, @Nullable Long reportedPending, @Nullable Double lagP99Ms) {}

  public record Fault(
      double at,
      double until,
      @JsonProperty("do") String kind,
      String target,
      List<String> victims,
      long unavailableMs) {}

  /** For a workload with a {@code rate_unit} or {@code limits}. */
  public record Stress(@Nullable Long capacity, List<Span> course, List<Limit> limits) {}

  /** All streams together. {@code answered} counts by the time of the answer, the rest by due. */
  public record Span(
      int from,
      int until,
      long offered,
      long answered,
      long failed,
      long unknown,
      @Nullable Double p99Ms) {}

  public record Limit(
      String measure, double from, double until, double limit, double measured, boolean held) {
    @Override
    public String toString() {
      return "%s from %.0f to %.0f s was %s, against a limit of %s"
          .formatted(measure, from, until, brief(measured), brief(limit));
    }

    private static String brief(double number) {
      return number >= INFINITE_MILLIS
          ? "inf"
          : new BigDecimal(number, new MathContext(3)).stripTrailingZeros().toPlainString();
    }
  }

  /** The cluster after its last {@code add_node}. */
  public record Growth(int nodes, int shards, @Nullable Double balancedAt) {}

  /**
   * @param culprits a sentence for each node that was unfit to lead, and each starved machine
   */
  public record Nodes(
      double cpuUsPerOp,
      double cores,
      long peakHeapMb,
      long peakRssMb,
      long peakDiskMb,
      List<String> culprits) {}

  /** Shows whether the benchmark measured itself. */
  public record Generator(
      double cores,
      double busiestThread,
      @Nullable Double lateP99Ms,
      @Nullable Double lateMaxMs,
      long untimedFailures) {}

  /**
   * @param stolenCores during the timed traffic, on the machine that lost most
   * @param pinned whether the benchmark reserved cores for its own nodes and load
   */
  public record Machine(
      int cores,
      double fsyncP50Ms,
      double fsyncP99Ms,
      double roundTripMs,
      double stolenCores,
      boolean pinned) {
    static final double MOST_STOLEN_CORES = 0.5;

    Machine with(StolenTime stolen) {
      return new Machine(
          cores, fsyncP50Ms, fsyncP99Ms, roundTripMs, rounded(stolen.meanCores()), pinned);
    }

    Machine withPinned(boolean isPinned) {
      return new Machine(cores, fsyncP50Ms, fsyncP99Ms, roundTripMs, stolenCores, isPinned);
    }

    /** Whether the run says anything about the code, beside another run. */
    @JsonProperty
    public boolean comparable() {
      return stolenCores < MOST_STOLEN_CORES;
    }
  }

  static double rounded(double cores) {
    return Math.round(cores * 100) / 100.0;
  }

  /** Only for nodes that the operator started. */
  public record Network(
      int loadMachines, double clockSkewMs, Map<String, Double> nodeRoundTripMs) {}

  public void writeJson(Path file) throws IOException {
    ObjectMapper json =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    ObjectNode tree = json.valueToTree(this);
    tree.withObjectProperty("verdict").put("ok", verdict.ok());
    Files.writeString(file, json.writerWithDefaultPrettyPrinter().writeValueAsString(tree) + "\n");
  }
}
