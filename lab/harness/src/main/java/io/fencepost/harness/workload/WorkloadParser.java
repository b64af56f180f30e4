package io.fencepost.harness.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.PortBlock;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.fault.RoundTrips;
import io.fencepost.harness.workload.Limit.Measure;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload.Database;
import io.fencepost.harness.workload.Workload.Writing;
import io.fencepost.protocol.Limits;
import io.fencepost.testbed.DatabaseServer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads {@code workloads/FORMAT.md}'s format, and refuses anything else by name. */
final class WorkloadParser {
  static final int MAX_ENTITIES = 1_000_000_000;

  private static final int MAX_CALLERS = 1_000_000;
  private static final int MAX_ROUND_TRIP_MILLIS = 1_000;
  private static final int MAX_NODE_CORES = 1_024;
  private static final int MAX_EVENTS = 16;
  private static final int MAX_DATABASES = 500;
  private static final int MAX_SECONDS = 7 * 24 * 3600;
  private static final int DEFAULT_TIMEOUT_MILLIS = 30_000;
  private static final String[] STREAM_KEYS = {
    "name",
    "op",
    "rate",
    "writers",
    "burst",
    "keys",
    "touches",
    "bytes",
    "events",
    "only",
    "think_ms",
    "lease_ms",
    "timeout_ms",
    "stall",
    "abandon",
    "unchanged",
    "throws",
    "from",
    "until"
  };

  private final Fields file;
  private final int entities;
  private final double warmupSeconds;
  private final double durationSeconds;
  private final List<Database> databases = new ArrayList<>();
  private final List<TrafficStream> traffic = new ArrayList<>();

  private WorkloadParser(JsonNode root) {
    file =
        new Fields(
            root,
            "",
            "name",
            "about",
            "seed",
            "entities",
            "preload",
            "clients",
            "nodes",
            "replicas",
            "round_trip_ms",
            "databases",
            "warmup",
            "duration",
            "traffic",
            "faults",
            "rate_unit",
            "node_cores",
            "limits");
    entities = file.whole("entities", 1, MAX_ENTITIES);
    warmupSeconds = file.number("warmup", 0, MAX_SECONDS, 0);
    durationSeconds = file.number("duration", 0.1, MAX_SECONDS);
  }

  static Workload parse(JsonNode json) {
    return new WorkloadParser(json).workload();
  }

  private Workload workload() {
    file.objects("databases", "name", "count", "weight", "kind", "write", "options")
        .forEach(this::addDatabases);
    file.objects("traffic", STREAM_KEYS).forEach(this::addStream);
    if (traffic.size() > WriteIds.MAX_STREAMS) {
      throw file.error("traffic", "may have at most " + WriteIds.MAX_STREAMS + " streams");
    }
    if (file.flag("preload") && traffic.stream().allMatch(stream -> stream.op() == Op.READ)) {
      throw file.error("preload", "needs a stream with touches and bytes");
    }
    return new Workload(
        file.text("name"),
        file.has("about") ? file.text("about") : "",
        file.anyWhole("seed"),
        entities,
        file.flag("preload"),
        file.whole("clients", 1, MAX_CALLERS),
        file.whole(
            "nodes",
            replicas() > ClusterSpec.USUAL_REPLICAS ? replicas() : 1,
            PortBlock.MOST_NODES,
            replicas()),
        replicas(),
        roundTrips(),
        List.copyOf(databases),
        warmupSeconds,
        durationSeconds,
        List.copyOf(traffic),
        faults(),
        new Stress(isInCapacities(), file.whole("node_cores", 1, MAX_NODE_CORES, 0), limits()),
        Variants.NONE);
  }

  private void addDatabases(Fields entry) {
    DatabaseServer.Kind kind = entry.has("kind") ? kindOf(entry) : null;
    int count = entry.whole("count", 1, MAX_DATABASES - databases.size(), 1);
    double weight = entry.number("weight", 1e-9, 1e9, 1);
    for (int number = 1; number <= count; number++) {
      String name = entry.text("name") + (count == 1 ? "" : "-" + number);
      if (hasDatabase(name)) {
        throw entry.error("name", "gives a second database named " + name);
      }
      if (writingOf(entry).hasBeds() && hasBeds()) {
        throw entry.error("write", "may be tied or ward for only one database");
      }
      databases.add(new Database(name, weight, kind, writingOf(entry), optionsOf(entry)));
    }
  }

  private int replicas() {
    int replicas =
        file.whole("replicas", ClusterSpec.USUAL_REPLICAS, 5, ClusterSpec.USUAL_REPLICAS);
    if (replicas % 2 == 0) {
      throw new IllegalArgumentException("replicas must be 3 or 5");
    }
    return replicas;
  }

  private RoundTrips roundTrips() {
    if (!file.has("round_trip_ms")) {
      return RoundTrips.NONE;
    }
    Fields millis = file.object("round_trip_ms", "nodes", "clients", "databases");
    return new RoundTrips(
        millis.number("nodes", 0, MAX_ROUND_TRIP_MILLIS, 0),
        millis.number("clients", 0, MAX_ROUND_TRIP_MILLIS, 0),
        millis.number("databases", 0, MAX_ROUND_TRIP_MILLIS, 0));
  }

  private static Writing writingOf(Fields entry) {
    if (!entry.has("kind")) {
      entry.forbid("needs a kind", "write");
    }
    if (!entry.has("write")) {
      return Writing.PARTS;
    }
    List<Writing> ways = Stream.of(Writing.values()).skip(1).toList();
    String word = entry.text("write");
    return ways.stream()
        .filter(way -> way.label().equals(word))
        .findFirst()
        .orElseThrow(
            () ->
                entry.error(
                    "write",
                    "must be one of %s, not %s"
                        .formatted(ways.stream().map(Writing::label).toList(), word)));
  }

  private static String optionsOf(Fields entry) {
    if (!writingOf(entry).isDepartment()) {
      entry.forbid("needs a department's schema as its write", "options");
    }
    return entry.has("options") ? entry.anyObject("options").toString() : "{}";
  }

  private boolean hasBeds() {
    return databases.stream().anyMatch(database -> database.writing().hasBeds());
  }

  private static DatabaseServer.Kind kindOf(Fields entry) {
    String kind = entry.text("kind");
    return switch (kind) {
      case "postgres" -> DatabaseServer.Kind.POSTGRES;
      case "mariadb" -> DatabaseServer.Kind.MARIADB;
      default ->
          throw entry.error(
              "kind",
              "\"%s\" is not postgres or mariadb; leave it out to use a stand-in".formatted(kind));
    };
  }

  private boolean hasDatabase(String name) {
    return databases.stream().anyMatch(database -> database.name().equals(name));
  }

  private void addStream(Fields stream) {
    String name = stream.text("name");
    if (traffic.stream().anyMatch(other -> other.name().equals(name))) {
      throw stream.error("name", "gives a second stream named " + name);
    }
    if (Stream.of("rate", "writers", "burst").filter(stream::has).count() != 1) {
      throw stream.error("rate", "or writers or burst is needed, and only one of them");
    }
    Op op = op(stream);
    if (op == Op.PATCH && hasBeds()) {
      throw stream.error(
          "op", "cannot be patch beside tied or ward, since it would not see the bed");
    }
    Fields stall = stream.has("stall") ? stream.object("stall", "share", "seconds") : null;
    double stallShare = stall == null ? 0 : stall.number("share", 0, 1);
    double unchangedShare = stream.number("unchanged", 0, 1, 0);
    // A burst without `from` would fall in the warm-up, where nothing is measured.
    double earliest = stream.has("burst") ? 0 : -warmupSeconds;
    double from = stream.number("from", -warmupSeconds, durationSeconds, earliest);
    traffic.add(
        new TrafficStream(
            name,
            op,
            stream.number("rate", 1e-6, 1e8, 0),
            stream.whole("writers", 1, MAX_CALLERS, 0),
            stream.whole("burst", 1, MAX_CALLERS, 0),
            keys(stream.object("keys", "zipf", "hot", "skip", "shift_every")),
            op == Op.READ ? Range.ZERO : touches(stream),
            op == Op.READ ? Range.ZERO : stream.wholeRange("bytes", 0, Limits.MAX_PART_BYTES),
            stream.has("events") ? stream.wholeRange("events", 0, MAX_EVENTS) : Range.ZERO,
            stream.flag("only"),
            stream.has("think_ms") ? stream.range("think_ms", 0, 1000.0 * MAX_SECONDS) : Range.ZERO,
            stream.whole("lease_ms", Limits.MIN_LEASE_MILLIS, Limits.MAX_LEASE_MILLIS, 0),
            stream.whole("timeout_ms", 1, 1000 * MAX_SECONDS, DEFAULT_TIMEOUT_MILLIS),
            stallShare,
            stall == null ? 0 : stall.number("seconds", 0, MAX_SECONDS),
            stream.number("abandon", 0, 1 - stallShare + 1e-9, 0),
            unchangedShare,
            stream.number("throws", 0, 1 - unchangedShare + 1e-9, 0),
            from,
            Math.min(durationSeconds, stream.number("until", from, MAX_SECONDS, durationSeconds))));
  }

  private static Op op(Fields stream) {
    String word = stream.text("op");
    Op op =
        switch (word) {
          case "update" -> Op.UPDATE;
          case "patch" -> Op.PATCH;
          case "read" -> Op.READ;
          default -> throw stream.error("op", "must be update, patch or read, not " + word);
        };
    if (op == Op.READ) {
      stream.forbid("is not for a read", "touches", "bytes", "events");
    }
    if (op != Op.UPDATE) {
      stream.forbid(
          "is only for an update", "only", "think_ms", "stall", "abandon", "unchanged", "throws");
    }
    return op;
  }

  private Range touches(Fields stream) {
    Range touches = stream.wholeRange("touches", 1, Draws.HOME_DATABASES);
    if (touches.min() > databases.size()) {
      throw stream.error("touches", "asks for more databases than there are");
    }
    return new Range(touches.min(), Math.min(touches.max(), databases.size()));
  }

  private Keys keys(Fields keys) {
    if (keys.has("zipf") == keys.has("hot")) {
      throw keys.error("zipf", "or hot is needed, and only one of them");
    }
    int hot = keys.whole("hot", 1, entities, 0);
    return new Keys(
        keys.number("zipf", 0, 20, 0),
        hot,
        keys.whole("skip", 0, (hot > 0 ? hot : entities) - 1, 0),
        keys.number("shift_every", 0.001, MAX_SECONDS, 0));
  }

  private boolean isInCapacities() {
    if (file.has("rate_unit") && !file.text("rate_unit").equals("capacity")) {
      throw file.error("rate_unit", "must be capacity; leave it out for operations a second");
    }
    return file.has("rate_unit");
  }

  private List<Limit> limits() {
    if (!file.has("limits")) {
      return List.of();
    }
    String[] keys =
        Stream.concat(Stream.of("from", "until"), Stream.of(Measure.values()).map(Measure::label))
            .toArray(String[]::new);
    int end = (int) Math.ceil(durationSeconds);
    List<Limit> limits = new ArrayList<>();
    for (Fields entry : file.objects("limits", keys)) {
      int from = entry.whole("from", 0, end - 1, 0);
      int until = entry.whole("until", from + 1, end, end);
      for (Measure measure : Measure.values()) {
        if (entry.has(measure.label())) {
          limits.add(new Limit(measure, entry.number(measure.label(), 0, 1e9), from, until));
        }
      }
    }
    return List.copyOf(limits);
  }

  private List<Fault> faults() {
    List<Fault> faults = new ArrayList<>();
    if (file.has("faults")) {
      for (JsonNode entry : file.array("faults")) {
        faults.add(fault(entry, "faults[" + faults.size() + "]"));
      }
    }
    return List.copyOf(faults);
  }

  private Fault fault(JsonNode entry, String path) {
    Fault fault;
    try {
      fault = Fault.parse(entry);
    } catch (IllegalArgumentException e) {
      throw file.error(path, "is wrong: " + e.getMessage());
    }
    String database = fault.database();
    if (database != null && !hasDatabase(database)) {
      throw file.error(path, "names " + database + ", which is not among the databases");
    }
    if (fault.atSeconds() > durationSeconds) {
      throw file.error(path + ".at", "is after the end of the timed traffic");
    }
    return fault;
  }
}
