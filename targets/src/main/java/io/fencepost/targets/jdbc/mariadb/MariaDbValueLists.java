package io.fencepost.targets.jdbc.mariadb;

import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.NamedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where VALUES stands for a table, the server sizes its columns before it has seen the arguments,
 * and then cuts those without a word. It sizes a union of the same rows at each run.
 */
final class MariaDbValueLists {
  /** An insert's own VALUES follows a name or a list, and the function takes one column. */
  private static final Pattern TABLE =
      Pattern.compile(
          "(?i)(?:\\(|\\b(?:UNION|EXCEPT|INTERSECT|ALL|DISTINCT)\\b)\\s*+(VALUES)\\s*+(?=\\()");

  private static final Pattern FUNCTION =
      Pattern.compile("(?isU).*\\bDUPLICATE\\s+KEY\\b[^;]*\\([\\s\\w$.']*\\)");
  private static final Pattern NEXT_ROW = Pattern.compile("\\s*+,\\s*+(?=\\()");

  private MariaDbValueLists() {}

  /** The parameters keep their order. A list without any stays as it is. */
  static String asUnions(Dialect dialect, String sql) {
    String outline = NamedStatement.outline(dialect, sql);
    for (MatchResult list : TABLE.matcher(outline).results().toList()) {
      int end = endOfRow(outline, list.end());
      if (FUNCTION.matcher(outline).region(0, end).matches()) {
        continue;
      }
      boolean isOperand = outline.charAt(list.start()) != '(';
      List<String> rows = new ArrayList<>();
      rows.add(
          isOperand ? selectNamed(sql, outline, list.end(), end) : select(sql, list.end(), end));
      for (Matcher next = NEXT_ROW.matcher(outline); next.region(end, sql.length()).lookingAt(); ) {
        end = endOfRow(outline, next.end());
        rows.add(select(sql, next.end(), end));
      }
      if (outline.substring(list.end(), end).contains("?")) {
        String union = "(" + String.join(" UNION ALL ", rows) + ")";
        return asUnions(dialect, sql.substring(0, list.start(1)) + union + sql.substring(end));
      }
    }
    return sql;
  }

  private static String select(String sql, int start, int end) {
    return sql.substring(start, end).replaceFirst("(?s)^\\((.*)\\)$", "SELECT $1");
  }

  /** The server makes a table of an operand in brackets, so its columns need different names. */
  private static String selectNamed(String sql, String outline, int start, int end) {
    List<String> columns = new ArrayList<>();
    for (int at = start + 1, from = at; at < end; at++) {
      if (outline.charAt(at) == '(') {
        at = Math.max(at, endOfRow(outline, at) - 1);
      } else if (outline.charAt(at) == ',' || at == end - 1) {
        columns.add(sql.substring(from, at) + " AS c" + columns.size());
        from = at + 1;
      }
    }
    return "SELECT " + String.join(",", columns);
  }

  /** A row that is never closed ends at once, and is left to the server. */
  private static int endOfRow(String outline, int start) {
    for (int at = start, depth = 0; at < outline.length(); at++) {
      depth += outline.charAt(at) == '(' ? 1 : outline.charAt(at) == ')' ? -1 : 0;
      if (depth == 0) {
        return at + 1;
      }
    }
    return start;
  }
}
