package io.fencepost.harness.workload;

import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.fault.RoundTrips;
import io.fencepost.protocol.TypedJson;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Who sends what, when, and what breaks meanwhile: see {@code workloads/FORMAT.md}. */
public record Workload(
    String name,
    String about,
    long seed,
    int entities,
    boolean preload,
    int clients,
    int nodes,
    int replicas,
    RoundTrips roundTrips,
    List<Database> databases,
    double warmupSeconds,
    double durationSeconds,
    List<TrafficStream> traffic,
    List<Fault> faults,
    Stress stress,
    Variants variants) {

  /**
   * One database, after an entry's {@code count} has been spelled out. A stand-in has no kind.
   *
   * @param options a JSON object, whose keys are added to the database's options
   */
  public record Database(
      String name,
      double weight,
      DatabaseServer.@Nullable Kind kind,
      Writing writing,
      String options) {}

  /** How a real database is written. Those from {@code AUDITED} on are a department's schemas. */
  public enum Writing {
    PARTS,
    COLUMNS,
    STATEMENT,
    AUDITED,
    TIED,
    ORDERS,
    PROCEDURE,
    WARD;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** Whether its parts are {@link Chart}s. */
    public boolean isDepartment() {
      return compareTo(AUDITED) >= 0;
    }

    public boolean hasBeds() {
      return this == TIED || this == WARD;
    }

    public boolean hasAudit() {
      return this == AUDITED || hasBeds();
    }

    public boolean sendsOrders() {
      return this == ORDERS || this == WARD;
    }

    public boolean hasOrders() {
      return this == PROCEDURE || sendsOrders();
    }
  }

  public static final int USUAL_NODES = 3;

  /** Throws {@link IllegalArgumentException}, naming the key, if the file is not a workload. */
  public static Workload read(Path file) throws IOException {
    return WorkloadParser.parse(TypedJson.read(Files.readAllBytes(file), "The workload"));
  }

  public static Workload parse(String json) {
    return WorkloadParser.parse(TypedJson.read(json, "The workload"));
  }

  public List<String> databaseNames() {
    return databases.stream().map(Database::name).toList();
  }

  /** The databases that are not stand-ins. */
  public Map<String, DatabaseServer.Kind> realDatabases() {
    Map<String, DatabaseServer.Kind> kinds = new HashMap<>();
    for (Database database : databases) {
      if (database.kind() != null) {
        kinds.put(database.name(), database.kind());
      }
    }
    return kinds;
  }

  /**
   * Whether it says anything about the cluster that only the one who starts that can arrange.
   *
   * @param givenNodes how many another has started
   */
  public boolean shapesItsCluster(int givenNodes) {
    return (nodes != USUAL_NODES && nodes != givenNodes)
        || stress.nodeCores() > 0
        || !roundTrips.equals(RoundTrips.NONE);
  }

  /** Multiplies rates, entities and clients, but keeps every rank that a stream names. */
  public Workload scaled(double factor) {
    if (!(factor > 0) || entities * factor > WorkloadParser.MAX_ENTITIES) {
      throw new IllegalArgumentException(
          "The scale must be above 0 and leave at most "
              + WorkloadParser.MAX_ENTITIES
              + " entities");
    }
    int fewest = traffic.stream().mapToInt(each -> each.keys().fewestEntities()).max().orElse(1);
    return new Workload(
        name,
        about,
        seed,
        (int) Math.max(fewest, Math.round(entities * factor)),
        preload,
        (int) Math.max(1, Math.round(clients * factor)),
        nodes,
        replicas,
        roundTrips,
        databases,
        warmupSeconds,
        durationSeconds,
        stress.inCapacities() ? traffic : traffic.stream().map(it -> it.scaled(factor)).toList(),
        faults,
        stress,
        variants);
  }

  /**
   * Turns rates that are shares of a capacity into operations a second. The cluster is warm by
   * then, so the warm-up begins with the earliest stream.
   */
  public Workload atCapacity(long perSecond) {
    double earliest = traffic.stream().mapToDouble(TrafficStream::fromSeconds).min().orElseThrow();
    return withTraffic(
        Math.max(0, -earliest),
        durationSeconds,
        traffic.stream().map(stream -> stream.scaled((double) perSecond)).toList());
  }

  public Workload withTraffic(double warmup, double duration, List<TrafficStream> streams) {
    return new Workload(
        name,
        about,
        seed,
        entities,
        preload,
        clients,
        nodes,
        replicas,
        roundTrips,
        databases,
        warmup,
        duration,
        List.copyOf(streams),
        faults,
        stress,
        variants);
  }

  public Workload withFaults(List<Fault> others) {
    return with(others, variants);
  }

  /** No file sets them: they are the command line's. */
  public Workload withVariants(Variants others) {
    return with(faults, others);
  }

  private Workload with(List<Fault> otherFaults, Variants otherVariants) {
    return new Workload(
        name,
        about,
        seed,
        entities,
        preload,
        clients,
        nodes,
        replicas,
        roundTrips,
        databases,
        warmupSeconds,
        durationSeconds,
        traffic,
        List.copyOf(otherFaults),
        stress,
        otherVariants);
  }
}
