package io.fencepost.targets.jdbc.mariadb;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import io.fencepost.targets.jdbc.values.Fields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A literal tells the server two things that an argument does not: that it is a boolean, which
 * matters inside JSON, and how many places its seconds have, which TIME() and TIMESTAMP() fix
 * before they see an argument. So the statement is made to say both. No value enters its text.
 */
final class MariaDbLiterals {
  private static final int MOST_PLACES = 6;

  /** After a dot or a CALL, the name is that of a department's routine. */
  private static final Pattern FUNCTION =
      Pattern.compile(
          "(?iU)(?<!(?:\\.|\\bCALL)\\s{0,99})(?<![\\w$])(JSON_\\w++|TIMESTAMP|TIME)\\s*+\\(");

  /**
   * From a bracket to a parameter within it whose fraction is not the result's. All else counts as
   * passing it on, since needless zeros do less harm than a lost fraction.
   */
  private static final Pattern DROPS_FRACTION =
      Pattern.compile(
          "(?is)(?<=\\b(?:DATE|DATE_FORMAT|TIME_FORMAT|STR_TO_DATE|LAST_DAY|MAKEDATE|YEAR|MONTH|DAY|HOUR|MINUTE|SECOND|FLOOR)\\s{0,99})\\(|\\(\\s*+SELECT\\b.*\\bFROM\\b");

  private static final Pattern DATE_WITH_DOTS = Pattern.compile("^\\s*+\\d++\\.\\d++\\.\\d++");
  private static final Pattern FRACTION = Pattern.compile("\\.(\\d++)");

  /** The offsets of a function's name and of its brackets. */
  private record Call(String name, int start, int open, int close) {
    boolean holds(int offset) {
      return open < offset && offset < close;
    }
  }

  private record Edit(int end, String text) {}

  private final String sql;
  private final String outline;
  private final int[] offsets;
  private final List<Call> ofJson = new ArrayList<>();
  private final List<Call> ofTimes = new ArrayList<>();

  MariaDbLiterals(String sql, String outline) {
    this.sql = sql;
    this.outline = outline;
    offsets = IntStream.range(0, sql.length()).filter(at -> outline.charAt(at) == '?').toArray();
    FUNCTION.matcher(outline).results().forEach(this::note);
  }

  /** The statement as it is sent with these arguments. */
  String sqlFor(List<JsonNode> arguments) {
    NavigableMap<Integer, Edit> edits = new TreeMap<>();
    for (Call call : ofJson) {
      within(call, arguments)
          .filter(i -> arguments.get(i).isBoolean())
          .forEach(i -> edits.put(offsets[i], new Edit(offsets[i] + 1, "(? IS TRUE)")));
    }
    for (Call call : ofTimes) {
      int places =
          within(call, arguments)
              .filter(i -> keepsFraction(call, offsets[i]))
              .map(i -> placesOf(arguments.get(i)))
              .max()
              .orElse(0);
      if (places > 0) {
        boolean isAlone = outline.substring(call.open + 1, call.close).strip().equals("?");
        String type = call.name.equals("TIME") ? "TIME" : "DATETIME";
        int kept = isAlone ? Math.min(places, MOST_PLACES) : MOST_PLACES;
        edits.put(call.start, new Edit(call.open, "CAST"));
        edits.put(call.close, new Edit(call.close, " AS %s(%s)".formatted(type, kept)));
      }
    }
    if (edits.isEmpty()) {
      return sql;
    }
    StringBuilder text = new StringBuilder(sql);
    edits.descendingMap().forEach((start, edit) -> text.replace(start, edit.end, edit.text));
    return text.toString();
  }

  /** With a second argument, TIMESTAMP() finds its places at each run. */
  private void note(MatchResult function) {
    int open = function.end() - 1;
    boolean hasOneArgument = true;
    int close = open;
    for (int depth = 1; depth > 0; ) {
      close = CharMatcher.anyOf("(),").indexIn(outline, close + 1);
      if (close < 0) {
        return;
      }
      char next = outline.charAt(close);
      depth += next == '(' ? 1 : next == ')' ? -1 : 0;
      hasOneArgument &= next != ',' || depth > 1;
    }
    Call call = new Call(function.group(1).toUpperCase(Locale.ROOT), function.start(), open, close);
    if (call.name.startsWith("JSON_")) {
      ofJson.add(call);
    } else if (hasOneArgument) {
      ofTimes.add(call);
    }
  }

  private IntStream within(Call call, List<JsonNode> arguments) {
    return IntStream.range(0, Math.min(offsets.length, arguments.size()))
        .filter(i -> call.holds(offsets[i]));
  }

  private boolean keepsFraction(Call call, int offset) {
    for (int at = offset, depth = 0; at > call.open; at--) {
      char next = outline.charAt(at);
      if (next == ')') {
        depth++;
      } else if (next == '(' && depth > 0) {
        depth--;
      } else if (next == '(' && dropsFraction(at, offset)) {
        return false;
      }
    }
    return true;
  }

  private boolean dropsFraction(int bracket, int offset) {
    return DROPS_FRACTION
        .matcher(outline)
        .useTransparentBounds(true)
        .region(bracket, offset)
        .lookingAt();
  }

  private static int placesOf(JsonNode argument) {
    String text = Objects.toString(Fields.text(argument), "");
    return FRACTION
        .matcher(DATE_WITH_DOTS.matcher(text).replaceFirst(""))
        .results()
        .mapToInt(it -> it.group(1).length())
        .max()
        .orElse(0);
  }
}
