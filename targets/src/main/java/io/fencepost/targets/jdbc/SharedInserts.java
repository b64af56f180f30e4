package io.fencepost.targets.jdbc;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets neighbouring runs of a department's {@code INSERT} share a statement, if it is nothing but
 * one row of values. That is only for a {@link Lean} transaction, different entities, and code that
 * is declared independent. See journal/ward-at-the-peak.md.
 */
public final class SharedInserts {
  /** Few sizes, since each is parsed and planned by itself. */
  private static final List<Integer> SIZES = List.of(16, 4);

  /** In an outline, where a quoted name is a row of apostrophes. */
  private static final Pattern ONE_ROW =
      Pattern.compile(
          "(?is)\\s*INSERT\\s+INTO\\s[\\w\\s.']+(?:\\([\\w\\s,']+\\)\\s*)?\\bVALUES\\s*(?<row>\\(.*\\))");

  /** A query might read the table, and a variable might be set. */
  private static final Pattern NOT_PLAIN = Pattern.compile("(?i)\\b(SELECT|TABLE|WITH)\\b|@");

  /**
   * @param rows how many runs it stands for
   */
  public record Run<T extends @Nullable Object>(String sql, List<T> parameters, int rows) {}

  private SharedInserts() {}

  public static <T extends @Nullable Object> List<Run<T>> of(Dialect dialect, List<Run<T>> runs) {
    Map<String, Optional<String>> rows = new HashMap<>();
    List<Run<T>> shared = new ArrayList<>();
    for (int from = 0; from < runs.size(); from += shared.get(shared.size() - 1).rows()) {
      Run<T> first = runs.get(from);
      int size = sizeOfAlike(runs.subList(from, runs.size()));
      Optional<String> row =
          size == 1
              ? Optional.empty()
              : rows.computeIfAbsent(first.sql(), it -> rowOf(dialect, it));
      if (row.isEmpty()) {
        shared.add(first);
        continue;
      }
      List<T> parameters = new ArrayList<>();
      runs.subList(from, from + size).forEach(run -> parameters.addAll(run.parameters()));
      shared.add(new Run<>(first.sql() + (", " + row.get()).repeat(size - 1), parameters, size));
    }
    return shared;
  }

  private static int sizeOfAlike(List<? extends Run<?>> runs) {
    int alike = 1;
    while (alike < Math.min(runs.size(), SIZES.get(0))
        && runs.get(alike).sql().equals(runs.get(0).sql())) {
      alike++;
    }
    for (int size : SIZES) {
      if (size <= alike) {
        return size;
      }
    }
    return 1;
  }

  private static Optional<String> rowOf(Dialect dialect, String sql) {
    String outline = NamedStatement.outline(dialect, sql);
    Matcher insert = ONE_ROW.matcher(outline);
    return insert.matches() && !NOT_PLAIN.matcher(outline).find() && isOneGroup(insert.group("row"))
        ? Optional.of(sql.substring(insert.start("row")))
        : Optional.empty();
  }

  /** Whether its first bracket closes only at its end. */
  private static boolean isOneGroup(String outline) {
    int depth = 0;
    for (int i = 0; i < outline.length() - 1; i++) {
      depth += outline.charAt(i) == '(' ? 1 : outline.charAt(i) == ')' ? -1 : 0;
      if (depth == 0) {
        return false;
      }
    }
    return true;
  }
}
