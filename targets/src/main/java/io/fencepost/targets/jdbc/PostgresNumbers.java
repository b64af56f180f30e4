package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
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
import java.util.stream.IntStream;

/**
 * One department's statement, on one connection. Its arguments go without a type, so that each gets
 * the one that its place needs. Where the place leaves that open, as in {@code ? > ?}, the server
 * chooses text, and 10.2 is then less than 5.1. Among the forms of a function such as {@code round}
 * it chooses a float. So a number that would be either is cast to numeric, if the server accepts
 * the statement with that, and no string becomes a number by it. An integer would also turn the key
 * in {@code json ->> ?} into an index.
 */
final class PostgresNumbers {
  private static final String TEXT = "text";
  private static final int MOST_VARIANTS = 256;

  private final String sql;
  private final int[] offsets;

  /** The parameters that are neither cast, nor all that a column or a procedure is given. */
  private final int[] open;

  private final Cache<Map<Integer, String>, String> variants =
      CacheBuilder.newBuilder().maximumSize(MOST_VARIANTS).build();

  PostgresNumbers(Dialect dialect, String sql) {
    this.sql = sql;
    String outline = NamedStatement.outline(dialect, sql).replace("??", "@@");
    offsets = IntStream.range(0, sql.length()).filter(at -> outline.charAt(at) == '?').toArray();
    List<Boolean> whole = new Destinations(sql, outline).storedWhole();
    open =
        IntStream.range(0, offsets.length)
            .filter(i -> !whole.get(i) && !isCast(outline, offsets[i]))
            .toArray();
  }

  /** The statement as it is sent. It asks the server once for each mix of types. */
  String sqlFor(Connection connection, List<JsonNode> arguments) throws SQLException {
    Map<Integer, String> types = new TreeMap<>();
    for (int i : open) {
      if (i < arguments.size() && Fields.text(arguments.get(i)) != null) {
        types.put(i, arguments.get(i).isNumber() ? "numeric" : TEXT);
      }
    }
    String variant =
        types.values().stream().allMatch(TEXT::equals) ? sql : variants.getIfPresent(types);
    if (variant == null) {
      variant = typed(connection, types);
      variants.put(types, variant);
    }
    return variant;
  }

  private String typed(Connection connection, Map<Integer, String> types) throws SQLException {
    List<Integer> texts = guessed(connection, sql).stream().filter(types::containsKey).toList();
    List<Integer> strings = texts.stream().filter(i -> TEXT.equals(types.get(i))).toList();
    Set<Integer> numbers = new TreeSet<>(texts);
    strings.forEach(numbers::remove);
    // Two that meet behind a subquery are accepted only together.
    Set<Set<Integer>> groups = new LinkedHashSet<>(List.of(numbers));
    for (int size = 1; size <= Math.min(2, numbers.size()); size++) {
      groups.addAll(Sets.combinations(numbers, size));
    }
    TreeMap<Integer, String> casts = new TreeMap<>();
    for (Set<Integer> group : groups) {
      TreeMap<Integer, String> more = new TreeMap<>(casts);
      more.putAll(Maps.filterKeys(types, group::contains));
      if (more.size() > casts.size() && keeps(connection, with(more), strings)) {
        casts = more;
      }
    }
    return with(casts);
  }

  private String with(TreeMap<Integer, String> casts) {
    StringBuilder text = new StringBuilder(sql);
    casts
        .descendingMap()
        .forEach((i, type) -> text.replace(offsets[i], offsets[i] + 1, "(?::" + type + ")"));
    return text.toString();
  }

  /** Whether the server accepts it, and still guesses the types of those parameters. */
  private static boolean keeps(Connection connection, String variant, List<Integer> strings)
      throws SQLException {
    Savepoint before = connection.setSavepoint();
    boolean isAccepted;
    try {
      isAccepted = guessed(connection, variant).containsAll(strings);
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

  private static List<Integer> guessed(Connection connection, String variant) throws SQLException {
    try (PreparedStatement described = connection.prepareStatement(variant)) {
      ParameterMetaData parameters = described.getParameterMetaData();
      List<Integer> texts = new ArrayList<>();
      for (int i = 0; i < parameters.getParameterCount(); i++) {
        if (Set.of(Types.VARCHAR, Types.DOUBLE).contains(parameters.getParameterType(i + 1))) {
          texts.add(i);
        }
      }
      return texts;
    }
  }

  private static boolean isCast(String outline, int at) {
    String after = outline.substring(at + 1);
    return after.stripLeading().startsWith("::")
        || after.matches("(?is)\\s+AS\\b.*")
            && outline.substring(0, at).matches("(?is).*\\bCAST\\s*\\(\\s*");
  }
}
