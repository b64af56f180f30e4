package io.fencepost.harness.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One fault of a workload file (see {@code workloads/FORMAT.md}).
 *
 * @param forSeconds absent if the fault lasts until the timed traffic ends
 * @param target {@code leader}, {@code follower}, {@code node:N}, {@code all} or {@code
 *     database:NAME}; empty for {@code add_node} and {@code backup}
 * @param delayMillis for {@code steal}, the length of a burst
 */
public record Fault(
    double atSeconds,
    Kind kind,
    String target,
    @Nullable Double forSeconds,
    boolean oneWay,
    int delayMillis,
    double ageSeconds) {

  static final String NODE_PREFIX = "node:";
  static final String DATABASE_PREFIX = "database:";

  /** What happens. Each kind names the one key that it takes besides the common ones. */
  public enum Kind {
    KILL(null),
    RESTART(null),
    ADD_NODE(null),
    BACKUP(null),
    POWER_LOSS(null),
    PAUSE(null),
    ISOLATE("one_way"),
    SLOW("delay_ms"),
    STEAL("burst_ms"),
    WIPE(null),
    ROLLBACK("age");

    private final @Nullable String ownKey;

    Kind(@Nullable String ownKey) {
      this.ownKey = ownKey;
    }

    /** The name in workload files and reports. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    public boolean onlyDelays() {
      return this == SLOW || this == STEAL;
    }

    private static Kind labelled(String label) {
      return Arrays.stream(values())
          .filter(kind -> kind.label().equals(label))
          .findFirst()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "a fault's \"do\" is \"%s\"; use one of %s"
                          .formatted(label, Arrays.stream(values()).map(Kind::label).toList())));
    }
  }

  private static final Set<String> COMMON_KEYS = Set.of("at", "do", "target", "for");
  private static final Set<Kind> FOR_DATABASES =
      Set.of(Kind.KILL, Kind.POWER_LOSS, Kind.PAUSE, Kind.SLOW);

  public Fault {
    require(atSeconds >= 0, "a fault's \"at\" must not be negative");
    require(forSeconds == null || forSeconds >= 0, "a fault's \"for\" must not be negative");
    require(
        kind != Kind.ADD_NODE || (target.isEmpty() && forSeconds == null),
        "\"add_node\" takes no \"target\" and no \"for\"");
    require(kind != Kind.BACKUP || target.isEmpty(), "\"backup\" takes no \"target\"");
    require(
        kind == Kind.ADD_NODE
            || kind == Kind.BACKUP
            || target.matches("leader|follower|all|node:[1-9][0-9]{0,3}|database:.+"),
        "a fault's \"target\" is \"%s\"; use leader, follower, node:N, all or database:NAME"
            .formatted(target));
    require(
        !target.startsWith(DATABASE_PREFIX) || FOR_DATABASES.contains(kind),
        "\"%s\" cannot be done to a database; use kill, power_loss, pause or slow"
            .formatted(kind.label()));
    require(kind != Kind.SLOW || delayMillis > 0, "\"slow\" needs a \"delay_ms\" above 0");
    require(kind != Kind.STEAL || delayMillis > 0, "\"steal\" needs a \"burst_ms\" above 0");
    require(kind != Kind.ROLLBACK || ageSeconds > 0, "\"rollback\" needs an \"age\" above 0");
  }

  /**
   * Reads one element of a workload's {@code faults}.
   *
   * @throws IllegalArgumentException naming the key or value that is wrong
   */
  public static Fault parse(JsonNode json) {
    Kind kind = Kind.labelled(json.path("do").asText());
    for (var property : json.properties()) {
      String key = property.getKey();
      require(
          COMMON_KEYS.contains(key) || key.equals(kind.ownKey),
          "the fault \"%s\" has an unknown key \"%s\"".formatted(kind.label(), key));
    }
    require(
        !json.has("one_way") || json.get("one_way").isBoolean(),
        "a fault's \"one_way\" must be true or false");
    String delayKey = kind == Kind.STEAL ? "burst_ms" : "delay_ms";
    return new Fault(
        number(json, "at"),
        kind,
        json.path("target").asText(),
        json.has("for") ? number(json, "for") : null,
        json.path("one_way").asBoolean(),
        json.has(delayKey) ? (int) number(json, delayKey) : 0,
        json.has("age") ? number(json, "age") : 0);
  }

  public boolean addsNode() {
    return kind == Kind.ADD_NODE;
  }

  /** One that hits nothing excuses nothing. */
  public boolean hasVictim() {
    return !target.isEmpty();
  }

  /** The database that this fault hits, if it hits one. */
  public @Nullable String database() {
    return target.startsWith(DATABASE_PREFIX) ? target.substring(DATABASE_PREFIX.length()) : null;
  }

  private static double number(JsonNode json, String key) {
    require(json.path(key).isNumber(), "a fault's \"%s\" must be a number".formatted(key));
    return json.get(key).asDouble();
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
