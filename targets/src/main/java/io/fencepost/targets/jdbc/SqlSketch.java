package io.fencepost.targets.jdbc;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.fencepost.targets.jdbc.KeyCatalogue.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A rough reading of a department's SQL: which tables it writes, what it calls, and where the
 * entity's key goes. It only helps to choose the order of deliveries, so an error costs speed or
 * progress, and never an update.
 */
final class SqlSketch {
  private static final String WORD = "[\\p{L}\\p{N}_$]++";
  private static final String NAME =
      "(?:(?<schema>%1$s)\\s*+\\.\\s*+)?(?<name>%1$s)".formatted(WORD);
  private static final String START = "(?i)(?<![\\p{L}\\p{N}_$])";

  private static final Pattern WRITE =
      Pattern.compile(
          START
              + "(?<verb>INSERT|REPLACE|MERGE|DELETE|(?<!KEY\\s|FOR\\s|DO\\s|THEN\\s(?=UPDATE\\sSET))UPDATE)\\s++"
              + "(?:(?:INTO|FROM|ONLY|IGNORE|LOW_PRIORITY)\\s++)*+"
              + NAME);

  private static final Pattern UPSERT = Pattern.compile("(?i)\\b(?:KEY|DO)\\s++UPDATE\\b");
  private static final Pattern CALL = Pattern.compile(START + NAME + "\\s*+\\(");
  private static final Pattern SOURCE = Pattern.compile(START + "(?:FROM|JOIN)[\\s(]++" + NAME);
  private static final Pattern EQUALS = Pattern.compile(START + "(" + WORD + ")\\s*+:?=");
  private static final Pattern ROW =
      Pattern.compile("(?i)(?: AS \\w++)?\\s*+(?:VALUES?\\s*+\\(|SELECT\\b)");
  private static final Pattern CLAUSE =
      Pattern.compile("(?i)\\s(?:AND|OR|WHERE|FROM|ON|THEN|RETURNING|LIMIT)\\b");

  /** An expression with one of these is more than the key under another spelling. */
  private static final Pattern OTHER_DATA = Pattern.compile("(?i):value|\\b(?:SELECT|CASE)\\b");

  /**
   * @param entityColumns in lower case: those that get the entity's key, or are compared with it
   * @param entityPlaces the same by their places from 0, for an insert that names no columns
   * @param onlyInserts whether it leaves the rows that are there as they are
   */
  record Written(
      Name table, Set<String> entityColumns, Set<Integer> entityPlaces, boolean onlyInserts) {}

  /**
   * @param entityPlaces which arguments are the entity's key, from 0
   */
  record Called(Name routine, Set<Integer> entityPlaces) {}

  private final String text;
  private final List<Pattern> entityWords = new ArrayList<>();

  /**
   * @param entityWords what stands for the entity's key in it, such as a parameter's name
   */
  SqlSketch(String sql, Set<String> entityWords) {
    text =
        sql.replaceAll("(?s)('[^']*+')|--[^\\n]*+|/\\*.*?\\*/", "$1 ")
            .replaceAll("[\"`]", "")
            .replaceAll("\\s++", " ");
    for (String word : entityWords) {
      this.entityWords.add(
          Pattern.compile("(?i)(?<![\\w$.])" + Pattern.quote(word) + "(?![\\w$])"));
    }
  }

  List<Written> writes() {
    List<Written> found = new ArrayList<>();
    for (String statement : Splitter.on(';').split(text)) {
      for (Matcher write = WRITE.matcher(statement); write.find(); ) {
        Matcher next = WRITE.matcher(statement);
        String rest =
            statement.substring(
                write.end(), next.find(write.end()) ? next.start() : statement.length());
        boolean inserts = Ascii.equalsIgnoreCase(write.group("verb"), "INSERT");
        Matcher row = ROW.matcher(rest);
        Set<Integer> places = row.lookingAt() ? entityPlaces(items(rest, row.end())) : Set.of();
        found.add(
            new Written(
                nameOf(write),
                entityColumns(rest),
                places,
                inserts && !UPSERT.matcher(rest).find()));
      }
    }
    return found;
  }

  List<Called> calls() {
    List<Called> found = new ArrayList<>();
    for (Matcher call = CALL.matcher(text); call.find(); ) {
      found.add(new Called(nameOf(call), entityPlaces(items(text, call.end()))));
    }
    return found;
  }

  /** The tables that a view's query reads. */
  List<Name> sources() {
    List<Name> found = new ArrayList<>();
    for (Matcher source = SOURCE.matcher(text); source.find(); ) {
      found.add(nameOf(source));
    }
    return found;
  }

  private Set<String> entityColumns(String rest) {
    Set<String> columns = new HashSet<>();
    for (Matcher equals = EQUALS.matcher(rest); equals.find(); ) {
      if (isEntity(items(rest, equals.end()).get(0))) {
        columns.add(Ascii.toLowerCase(equals.group(1)));
      }
    }
    int close = rest.indexOf(')');
    int open = rest.lastIndexOf('(', close);
    Matcher row = ROW.matcher(rest).region(close + 1, rest.length());
    if (open >= 0 && row.lookingAt()) {
      List<String> names = items(rest, open + 1);
      entityPlaces(items(rest, row.end())).stream()
          .filter(place -> place < names.size())
          .forEach(place -> columns.add(Ascii.toLowerCase(names.get(place).strip())));
    }
    return columns;
  }

  private Set<Integer> entityPlaces(List<String> expressions) {
    Set<Integer> places = new HashSet<>();
    for (int i = 0; i < expressions.size(); i++) {
      if (isEntity(expressions.get(i))) {
        places.add(i);
      }
    }
    return places;
  }

  private boolean isEntity(String expression) {
    return entityWords.stream().anyMatch(word -> word.matcher(expression).find())
        && !OTHER_DATA.matcher(expression).find();
  }

  /** What commas divide, up to the end of the bracket or the clause. There is at least one. */
  private static List<String> items(String sql, int from) {
    List<String> items = new ArrayList<>();
    Matcher clause = CLAUSE.matcher(sql);
    int start = from;
    int at = from;
    boolean quoted = false;
    for (int depth = 0; at < sql.length(); at++) {
      char next = sql.charAt(at);
      quoted ^= next == '\'';
      depth += quoted ? 0 : next == '(' ? 1 : next == ')' ? -1 : 0;
      boolean isOutermost = !quoted && depth <= 0;
      if (isOutermost
          && (depth < 0 || next == ';' || clause.region(at, sql.length()).lookingAt())) {
        break;
      }
      if (isOutermost && next == ',') {
        items.add(sql.substring(start, at));
        start = at + 1;
      }
    }
    items.add(sql.substring(start, at));
    return items;
  }

  private static Name nameOf(Matcher found) {
    return new Name(Objects.toString(found.group("schema"), ""), found.group("name"));
  }
}
