package io.fencepost.targets.jdbc.postgres;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.mariadb.Destinations;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Types;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One department's statement, on one connection. Its arguments go without a type, so that each gets
 * the one that its place needs. Where the place leaves that open, as in {@code ? > ?}, the server
 * chooses text, and 10.2 is then less than 5.1. Among the forms of a function such as {@code round}
 * it chooses a float. So a number that would be either is cast to numeric, if the server accepts
 * the statement with that, and no string becomes a number by it.
 */
final class PostgresNumbers {
  private static final int MOST_VARIANTS = 256;
  private static final int MOST_TRIES_WITH_NULLS = 64;
  private static final Set<Integer> INTEGERS = Set.of(Types.SMALLINT, Types.INTEGER, Types.BIGINT);
  private static final Pattern CALL = Pattern.compile("(?i)\\s*CALL\\b");
  private static final Pattern SUBQUERY = Pattern.compile("(?i)\\(\\s*(SELECT|VALUES|WITH)\\b");
  private static final Pattern COMPARISON_BEFORE =
      Pattern.compile(
          "(?i)(?:(?:[<>]|[<>!]=)(?<!=>)|\\b\\d++\\s*+=|(?<!(?:ROWS|GROUPS)\\s{1,99})\\bBETWEEN\\b(?:\\s*+\\S++\\s++AND\\b)?)\\s*+$");
  private static final Pattern COMPARISON_AFTER =
      Pattern.compile("(?i)[\\s)]*+(?:[<>!=]|(?:NOT\\s++)?(?:BETWEEN|IN)\\b)");

  private enum Kind {
    STRING,
    NULL,
    NUMBER,
    /**
     * As 38.5 in {@code ? > 38}, where the server would take the other side's type. One that is
     * computed with stays an error, since a column might round the result unseen.
     */
    COMPARED_BEYOND_INT,
    /** A number that a bigint holds is not cast beside one, so that its index serves. */
    COMPARED_BEYOND_LONG;

    boolean takesForAGuess(int type) {
      return type == Types.VARCHAR
          || type == Types.DOUBLE
          || ((type == Types.INTEGER || type == Types.SMALLINT)
              && (this == COMPARED_BEYOND_INT || this == COMPARED_BEYOND_LONG))
          || (type == Types.BIGINT && this == COMPARED_BEYOND_LONG);
    }
  }

  private final String sql;
  private final String outline;
  private final List<Boolean> whole;
  private final boolean hasSubquery;
  private final int[] offsets;
  private final Set<Integer> offsetsOfCompared;

  /** The parameters that are not cast, not all that a column is given, and not a key of JSON. */
  private final int[] open;

  private final Cache<Map<Integer, Kind>, String> variants =
      CacheBuilder.newBuilder().maximumSize(MOST_VARIANTS).build();

  PostgresNumbers(Dialect dialect, String sql) {
    this.sql = sql;
    outline = NamedStatement.outline(dialect, sql).replace("??", "@@");
    hasSubquery = SUBQUERY.matcher(outline).find();
    offsets = IntStream.range(0, sql.length()).filter(at -> outline.charAt(at) == '?').toArray();
    offsetsOfCompared =
        IntStream.of(offsets).filter(at -> isCompared(outline, at)).boxed().collect(toSet());
    whole = new Destinations(sql, outline).storedWhole();
    // A procedure may have one form for numbers, and one for text.
    boolean isCall = CALL.matcher(outline).lookingAt();
    open =
        IntStream.range(0, offsets.length)
            .filter(i -> (isCall || !whole.get(i)) && !isCast(outline, offsets[i]))
            .filter(i -> !outline.substring(0, offsets[i]).matches("(?s).*->>?\\s*"))
            .toArray();
  }

  /** The statement as it is sent. It asks the server once for each mix of types. */
  String sqlFor(Connection connection, List<JsonNode> arguments) throws SQLException {
    Map<Integer, Kind> kinds = new TreeMap<>();
    for (int i : open) {
      if (i < arguments.size()) {
        kinds.put(i, kindOf(arguments.get(i), offsets[i]));
      }
    }
    String variant = numbersAmong(kinds).isEmpty() ? sql : variants.getIfPresent(kinds);
    if (variant == null) {
      Map<Integer, Kind> guessed = guessed(connection, sql, kinds);
      Set<Integer> casts = castsFor(connection, guessed);
      requireOneMeaning(connection, guessed, casts);
      variant = with(casts, Set.of());
      variants.put(kinds, variant);
    }
    return variant;
  }

  /**
   * The parameters that the server takes for integers, although a fraction would do in their place.
   * Whether that may be rounded depends on where the result goes, which the server does not say.
   */
  List<Integer> takenForIntegers(Connection connection) throws SQLException {
    List<Integer> found = new ArrayList<>();
    try (PreparedStatement described = connection.prepareStatement(sql)) {
      ParameterMetaData parameters = described.getParameterMetaData();
      for (int i : open) {
        if (INTEGERS.contains(parameters.getParameterType(i + 1))
            && !whole.get(i)
            && !offsetsOfCompared.contains(offsets[i])
            && !isEquated(offsets[i])
            && keeps(connection, with(Set.of(i), Set.of()), Map.of())) {
          found.add(i);
        }
      }
    }
    return found;
  }

  private boolean isEquated(int at) {
    return outline.substring(0, at).stripTrailing().endsWith("=")
        && !outline.substring(at + 1).matches("(?s)\\s*[-+*/%].*");
  }

  private Kind kindOf(JsonNode argument, int offset) {
    if (!argument.isNumber()) {
      return Fields.text(argument) == null ? Kind.NULL : Kind.STRING;
    }
    if (!offsetsOfCompared.contains(offset) || Ints.tryParse(argument.asText()) != null) {
      return Kind.NUMBER;
    }
    return Longs.tryParse(argument.asText()) == null
        ? Kind.COMPARED_BEYOND_LONG
        : Kind.COMPARED_BEYOND_INT;
  }

  /**
   * Those that meet behind a subquery are accepted only together, and some of them may be NULL. A
   * NULL is cast only where a number needs that, since it would make a number of a literal too.
   */
  private Set<Integer> castsFor(Connection connection, Map<Integer, Kind> guessed)
      throws SQLException {
    Map<Integer, Kind> strings = Maps.filterValues(guessed, Kind.STRING::equals);
    Set<Integer> nulls =
        hasSubquery ? Maps.filterValues(guessed, Kind.NULL::equals).keySet() : Set.of();
    Set<Integer> casts = Set.of();
    int triesWithNulls = 0;
    for (Set<Integer> company : smallSetsAndAll(nulls)) {
      Set<Integer> left = Sets.difference(numbersAmong(guessed), casts).immutableCopy();
      for (Set<Integer> group : Sets.union(Set.of(left), smallSetsAndAll(left))) {
        Set<Integer> more = ImmutableSet.copyOf(Iterables.concat(casts, group, company));
        boolean isWorthATry =
            !casts.containsAll(group)
                && (company.isEmpty() || triesWithNulls++ < MOST_TRIES_WITH_NULLS);
        if (isWorthATry && keeps(connection, with(more, Set.of()), strings)) {
          casts = more;
        }
      }
    }
    return casts;
  }

  /** In {@code jsonb - ?}, an integer would be a position, and a text a name. */
  private void requireOneMeaning(
      Connection connection, Map<Integer, Kind> guessed, Set<Integer> casts) throws SQLException {
    for (int i : Sets.difference(numbersAmong(guessed), casts)) {
      if (keeps(
          connection, with(casts, Set.of(i)), Maps.filterValues(guessed, Kind.STRING::equals))) {
        throw new RejectedValue(
            "A number stands where the statement takes an integer or a text, with different meanings. Cast that parameter with ::int or ::text.");
      }
    }
  }

  private static Set<Set<Integer>> smallSetsAndAll(Set<Integer> all) {
    Set<Set<Integer>> sets = new LinkedHashSet<>();
    for (int size = 0; size <= Math.min(2, all.size()); size++) {
      sets.addAll(Sets.combinations(all, size));
    }
    sets.add(all);
    return sets;
  }

  private static Set<Integer> numbersAmong(Map<Integer, Kind> kinds) {
    return Maps.filterValues(kinds, it -> it != Kind.STRING && it != Kind.NULL).keySet();
  }

  private String with(Set<Integer> numerics, Set<Integer> integers) {
    StringBuilder text = new StringBuilder(sql);
    for (int i : new TreeSet<>(Sets.union(numerics, integers)).descendingSet()) {
      text.replace(offsets[i], offsets[i] + 1, integers.contains(i) ? "(?::int)" : "(?::numeric)");
    }
    return text.toString();
  }

  /** Whether the server accepts it, and still guesses the types of those parameters. */
  private static boolean keeps(Connection connection, String variant, Map<Integer, Kind> strings)
      throws SQLException {
    Savepoint before = connection.setSavepoint();
    boolean isAccepted;
    try {
      isAccepted = guessed(connection, variant, strings).equals(strings);
    } catch (SQLException refusal) {
      if (!Objects.toString(refusal.getSQLState()).matches("(22|42)...")) {
        throw refusal;
      }
      connection.rollback(before);
      isAccepted = false;
    }
    connection.releaseSavepoint(before);
    return isAccepted;
  }

  private static Map<Integer, Kind> guessed(
      Connection connection, String variant, Map<Integer, Kind> among) throws SQLException {
    try (PreparedStatement described = connection.prepareStatement(variant)) {
      ParameterMetaData parameters = described.getParameterMetaData();
      Map<Integer, Kind> guessed = new TreeMap<>();
      for (Map.Entry<Integer, Kind> each : among.entrySet()) {
        if (each.getValue().takesForAGuess(parameters.getParameterType(each.getKey() + 1))) {
          guessed.put(each.getKey(), each.getValue());
        }
      }
      return guessed;
    }
  }

  private static boolean isCompared(String outline, int at) {
    return COMPARISON_BEFORE.matcher(outline).region(0, at).find()
        || COMPARISON_AFTER.matcher(outline).region(at + 1, outline.length()).lookingAt();
  }

  private static boolean isCast(String outline, int at) {
    String after = outline.substring(at + 1);
    return after.stripLeading().startsWith("::")
        || after.matches("(?is)\\s+AS\\b.*")
            && outline.substring(0, at).matches("(?is).*\\bCAST\\s*\\(\\s*");
  }
}
