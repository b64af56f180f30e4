package io.fencepost.targets.jdbc.mariadb;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the parameters of a MariaDB statement go, as far as its text shows. The server does not
 * say.
 *
 * @param outline as {@link NamedStatement#outline} makes it
 */
public record Destinations(String sql, String outline) {
  static final String UNKNOWN = "";

  /** The statement itself makes a number of it. No column can have this name. */
  static final String COMPUTED = " ";

  private static final String NAME = "(?<name>'++|[\\w$]++)";
  private static final Pattern COLUMN = pattern(NAME);
  private static final Pattern AFTER_OPERATOR = pattern("[-+*/%]\\s*$");
  private static final Pattern BEFORE_OPERATOR =
      pattern("\\s*+(?:[-+*/%]|AS\\s++(?:(?:UN)?SIGNED|INT|INTEGER|DECIMAL|DOUBLE|FLOAT)\\s*[()])");
  private static final Pattern AFTER_COLUMN =
      pattern(NAME + "\\s*+[<>!]?=\\s*+(?:\\w++\\s*+\\(\\s*+)*+$");
  private static final Pattern AFTER_ASSIGNMENT =
      pattern("(?:\\bSET|\\bUPDATE|,)\\s*+" + NAME + "\\s*+=\\s*+$");
  private static final Pattern END_OF_ASSIGNMENT =
      pattern("\\s*+(?:,|;|(?:WHERE|FROM|ON|ORDER|LIMIT)\\b|$)");
  private static final Pattern IN_SELECTED_ROW =
      pattern("(?s)\\s*+(?:INSERT|REPLACE)\\b.*\\bSELECT\\b(?:[^()]*,)?\\s*");
  private static final Pattern SELECTED_INTO_COLUMNS =
      pattern(
          "\\bINTO\\s++[^\\s(]++\\s*+\\((?<columns>[^()]*+)\\)\\s*+SELECT\\s++(?<before>(?:[\\w.?']++\\s*+,\\s*+)*+)$");
  private static final Pattern ROWS =
      pattern("(?:(?<!\\(\\s{0,99})\\bVALUES?\\s*+|\\bCALL\\b[^(;]*+)(?=\\()");
  private static final Pattern LIST =
      pattern("\\((?<columns>[^()]*+)\\)\\s*+VALUES?\\s*+(?=\\()|\\bCALL\\b[^(;]*+(?=\\()");

  /** For each parameter: a column's name, an argument's number, or one of the two constants. */
  List<String> all() {
    List<String> all = new ArrayList<>();
    for (int at = outline.indexOf('?'); at >= 0; at = outline.indexOf('?', at + 1)) {
      all.add(of(at));
    }
    return all;
  }

  /** For each parameter: whether it is all that a column or a procedure's argument is given. */
  public List<Boolean> storedWhole() {
    List<Boolean> whole = new ArrayList<>();
    for (int at = outline.indexOf('?'); at >= 0; at = outline.indexOf('?', at + 1)) {
      whole.add(isWholeInRow(at) || isAssigned(at));
    }
    return whole;
  }

  private boolean isWholeInRow(int at) {
    for (Matcher list = ROWS.matcher(outline); list.find() && list.end() < at; ) {
      if (indexInRows(list.end(), at).isPresent()) {
        String before = outline.substring(list.end(), at).strip();
        return depthOf(before) == 1
            && (before.endsWith("(") || before.endsWith(","))
            && outline.substring(at + 1).matches("(?s)\\s*[,)].*");
      }
    }
    return false;
  }

  private boolean isAssigned(int at) {
    return (AFTER_ASSIGNMENT.matcher(outline).region(0, at).find()
            || (IN_SELECTED_ROW.matcher(outline).region(0, at).matches()
                && depthOf(outline.substring(0, at)) == 0))
        && END_OF_ASSIGNMENT.matcher(outline).region(at + 1, outline.length()).lookingAt();
  }

  private String of(int at) {
    if (AFTER_OPERATOR.matcher(outline).region(0, at).find()
        || BEFORE_OPERATOR.matcher(outline).region(at + 1, outline.length()).lookingAt()) {
      return COMPUTED;
    }
    for (Matcher list = LIST.matcher(outline); list.find() && list.end() < at; ) {
      Optional<Integer> index = indexInRows(list.end(), at);
      if (index.isPresent()) {
        return list.start("columns") < 0
            ? Integer.toString(index.get() + 1)
            : columnOf(list, index.get());
      }
    }
    Matcher selected = SELECTED_INTO_COLUMNS.matcher(outline).region(0, at);
    if (selected.find()) {
      return columnOf(selected, CharMatcher.is(',').countIn(selected.group("before")));
    }
    Matcher column = AFTER_COLUMN.matcher(outline).region(0, at);
    return column.find() ? MariaDbInspector.nameIn(sql, column, "name") : UNKNOWN;
  }

  /** Empty if the rows in brackets that begin there have ended before the parameter. */
  private Optional<Integer> indexInRows(int from, int parameter) {
    int index = 0;
    for (int at = from, depth = 0; at < parameter; at++) {
      char next = outline.charAt(at);
      if (depth == 0 && next != '(' && next != ',' && !Character.isWhitespace(next)) {
        return Optional.empty();
      }
      depth += next == '(' ? 1 : next == ')' ? -1 : 0;
      index = depth == 0 ? 0 : depth == 1 && next == ',' ? index + 1 : index;
    }
    return Optional.of(index);
  }

  /** A column's name may follow its table's. */
  private String columnOf(Matcher list, int index) {
    Matcher name = COLUMN.matcher(outline).region(list.start("columns"), list.end("columns"));
    String column = UNKNOWN;
    while (name.find()) {
      String before = outline.substring(list.start("columns"), name.start());
      if (before.chars().filter(it -> it == ',').count() == index) {
        column = MariaDbInspector.nameIn(sql, name, "name");
      }
    }
    return column;
  }

  private static int depthOf(String text) {
    return text.chars().map(it -> it == '(' ? 1 : it == ')' ? -1 : 0).sum();
  }

  private static Pattern pattern(String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS);
  }
}
