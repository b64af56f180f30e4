package io.fencepost.targets.jdbc;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.fencepost.targets.jdbc.KeyCatalogue.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A rough reading of a department's SQL: which tables it writes, what it calls, and where the
 * entity's key goes. Seeing too much costs speed, and seeing too little parks valid updates for
 * good. So whatever it cannot follow is among its {@link #doubts}.
 */
final class SqlSketch {
  private static final String WORD = "[\\p{L}\\p{N}_$]++";
  private static final String NAME =
      "(?:(?<schema>%1$s)\\s*+\\.\\s*+)?(?<name>%1$s)".formatted(WORD);
  private static final String START = "(?i)(?<![\\p{L}\\p{N}_$])";

  private static final Pattern WRITE =
      Pattern.compile(
          START
              + "(?<verb>INSERT|REPLACE|MERGE|DELETE|(?<!KEY\\s|FOR\\s|(?:DO|THEN)\\s(?=UPDATE\\sSET))UPDATE)\\s++"
              + "(?:(?:INTO|FROM|ONLY|IGNORE|LOW_PRIORITY)\\s++)*+"
              + NAME);

  private static final Pattern UPSERT =
      Pattern.compile("(?i)\\b(?:KEY UPDATE|ON CONFLICT|IGNORE)\\b");

  /** Where a key's refusal is caught, the first insert wins. */
  private static final Pattern CATCHES =
      Pattern.compile("(?i)\\b(?:EXCEPTION WHEN|HANDLER FOR)\\b");

  private static final Pattern JOIN = Pattern.compile(START + "(?:STRAIGHT_)?JOIN\\b|,");
  private static final Pattern CALL =
      Pattern.compile(START + "(?:(?<call>CALL )|(?=[\\p{L}\\p{N}_$.]++ ?\\())" + NAME + " ?\\(?");
  private static final Pattern SOURCE =
      Pattern.compile(
          START + "(?:(?<!DELETE |DISTINCT )FROM|(?:STRAIGHT_)?JOIN|TABLE|USING(?! ?\\())(?=[ (])");
  private static final Pattern END_OF_SOURCES =
      Pattern.compile(
          START
              + "(?:WHERE|GROUP|ORDER|HAVING|LIMIT|UNION|SELECT|RETURNING|INTO|SET|LOOP|DUPLICATE)\\b");
  private static final Pattern LISTED =
      Pattern.compile("(?i) ?(?:(?:ONLY|LATERAL)\\b ?)?(?:(?<bracket>\\()|" + NAME + ")");
  private static final Pattern FUNCTION =
      Pattern.compile(START + "(?<!AS |::)(?!CAST\\b)" + WORD + " ?\\(");
  private static final Pattern WHERE = Pattern.compile(START + "WHERE\\b");
  private static final Pattern UNION = Pattern.compile(START + "UNION\\b");
  private static final Pattern SUBQUERY = Pattern.compile("(?i)\\( ?SELECT\\b.*");
  private static final Pattern ASSIGNS_LIST = Pattern.compile("\\) ?=");
  private static final Pattern COMMA = Pattern.compile(",");
  private static final Pattern OR = Pattern.compile(START + "X?OR\\b");

  /** What follows the table's name in an update or a deletion that has only that one. */
  private static final Pattern ONE_TABLE =
      Pattern.compile(
          "(?i)(?: AS)?(?: %s)? ?(?:(?:SET|WHERE|USING|RETURNING)\\b|\\)|$)".formatted(WORD));

  /** SQL that is put together as it runs, and the other ways to change tables. */
  private static final Pattern OBSCURE =
      Pattern.compile(
          START
              + "(?<![.:])(?:EXECUTE\\b|(?:PREPARE|TRUNCATE|COPY|CREATE|ALTER|DROP|REFRESH) [\\p{L}_]|DO (?:'|LANGUAGE)|"
              + Pattern.quote(SqlWords.AMBIGUOUS)
              + ")");

  private static final Pattern INTO_NEW =
      Pattern.compile(START + "(?:INTO |(?=NEW\\.%1$s ?:?=))NEW\\.(%1$s)".formatted(WORD));
  private static final Pattern EQUALS = Pattern.compile(START + "(" + WORD + ")\\s*+:?=");
  private static final Pattern ROW =
      Pattern.compile("(?i)(?: AS \\w++)?\\s*+(?:VALUES?\\s*+\\(|SELECT\\b)");
  private static final Pattern CLAUSE =
      Pattern.compile("(?i)\\s(?:AND|OR|WHERE|FROM|ON|THEN|RETURNING|LIMIT)\\b");

  /** An expression with one of these is more than the key under another spelling. */
  private static final Pattern OTHER_DATA = Pattern.compile("(?i):value|=>|\\b(?:SELECT|CASE)\\b");

  /**
   * @param entityColumns in lower case: those that get the entity's key, or are compared with it
   * @param entityPlaces the same by their places from 0, for an insert that names no columns
   * @param given in lower case: the columns that get a value. None, if any may
   * @param onlyInserts whether it neither changes the rows that are there, nor gives way to them
   */
  record Written(
      Name table,
      Set<String> entityColumns,
      Set<Integer> entityPlaces,
      Optional<Set<String>> given,
      boolean onlyInserts) {
    /** For a table that Fencepost writes itself. */
    static Written byKey(String table, String key, Set<String> others) {
      int dot = table.indexOf('.');
      return new Written(
          new Name(table.substring(0, Math.max(dot, 0)), table.substring(dot + 1)),
          Set.of(lower(key)),
          Set.of(),
          Optional.of(others.stream().map(SqlSketch::lower).collect(Collectors.toSet())),
          /* onlyInserts= */ false);
    }

    boolean mayGive(String column) {
      return given.map(it -> it.contains(column)).orElse(true);
    }

    /** Once its table is known. */
    Written into(Name found, List<String> columns) {
      Set<String> all = new HashSet<>(entityColumns);
      entityPlaces.stream().filter(it -> it < columns.size()).map(columns::get).forEach(all::add);
      return new Written(found, all, Set.of(), given, onlyInserts);
    }

    /** A view may give its columns other names. */
    Written throughViewOf(Name source) {
      return new Written(source, entityColumns, Set.of(), Optional.empty(), onlyInserts);
    }

    /** With the columns that a trigger gives a value instead. */
    Written alteredBy(String trigger) {
      Set<String> columns = columnsIn(INTO_NEW, SqlWords.of(trigger));
      return new Written(table, entityColumns, entityPlaces, Optional.of(columns), onlyInserts);
    }
  }

  /**
   * @param entityPlaces which arguments are the entity's key, from 0
   * @param isProcedure whether it cannot be one of the server's own functions, or a keyword
   */
  record Called(Name routine, Set<Integer> entityPlaces, boolean isProcedure) {}

  /**
   * A table whose rows are read, or chosen to be changed.
   *
   * @param entityColumns those that must hold the entity's key in each such row
   */
  record Source(Name table, Set<String> entityColumns) {}

  private final String text;
  private final List<Source> chosen = new ArrayList<>();
  private final List<Pattern> entityWords = new ArrayList<>();
  private final List<Written> writes = new ArrayList<>();
  private final List<String> doubts = new ArrayList<>();

  /**
   * @param entityWords what stands for the entity's key in it, such as a parameter's name
   */
  SqlSketch(String sql, Set<String> entityWords) {
    text = SqlWords.of(sql);
    for (String word : entityWords) {
      this.entityWords.add(
          Pattern.compile("(?i)(?<![\\w$.])" + Pattern.quote(word) + "(?![\\w$])"));
    }
    if (OBSCURE.matcher(text).find()) {
      doubts.add("has SQL that cannot be followed");
    }
    for (String statement : Splitter.on(';').split(text)) {
      for (Matcher write = WRITE.matcher(statement); write.find(); ) {
        Matcher next = WRITE.matcher(statement);
        int end = next.find(write.end()) ? next.start() : statement.length();
        add(write, statement.substring(write.end(), end));
      }
    }
  }

  List<Written> writes() {
    return writes;
  }

  /** Each is a reason why the order of entities may matter, in words that follow the SQL's name. */
  List<String> doubts() {
    return doubts;
  }

  boolean catchesErrors() {
    return CATCHES.matcher(text).find();
  }

  List<Called> calls() {
    List<Called> found = new ArrayList<>();
    for (Matcher call = CALL.matcher(text); call.find(); ) {
      Set<Integer> places = entityPlaces(items(text, call.end()));
      found.add(new Called(nameOf(call), places, call.group("call") != null));
    }
    return found;
  }

  /** In a join, it is not told which table a condition is about. */
  List<Source> sources() {
    List<Source> found = new ArrayList<>(chosen);
    for (Matcher source = SOURCE.matcher(text); source.find(); ) {
      String query = text.substring(source.start());
      boolean joins = JOIN.matcher(query.substring(0, endOfClause(query, WHERE))).find();
      Set<String> demanded = joins ? Set.of() : demandedBy(query, this::isWholeEntity);
      tablesIn(text.substring(source.end())).forEach(it -> found.add(new Source(it, demanded)));
    }
    return found;
  }

  /** Those in the list of sources that begins here. A subquery or a join has a list of its own. */
  private static List<Name> tablesIn(String sql) {
    List<Name> tables = new ArrayList<>();
    for (String item : divided(sql.substring(0, endOfClause(sql, END_OF_SOURCES)))) {
      Matcher first = LISTED.matcher(item);
      if (first.lookingAt()) {
        tables.addAll(
            first.group("bracket") == null
                ? List.of(nameOf(first))
                : tablesIn(item.substring(first.end())));
      }
    }
    return tables;
  }

  private void add(Matcher write, String rest) {
    String verb = Ascii.toUpperCase(write.group("verb"));
    Name table = nameOf(write);
    String changes = rest.substring(0, endOfClause(rest, WHERE));
    Set<String> given = columnsIn(EQUALS, changes);
    if (!verb.equals("INSERT") && !verb.equals("REPLACE")) {
      Set<String> kept = new HashSet<>(demandedBy(rest, this::isEntity));
      kept.removeAll(Sets.difference(given, equalToEntity(changes, this::isEntity)));
      chosen.add(new Source(table, kept));
      if (kept.isEmpty() || !ONE_TABLE.matcher(rest).lookingAt()) {
        doubts.add("may change other entities' rows of " + table.name());
      }
    }
    Set<String> entityColumns = new HashSet<>();
    Matcher row = ROW.matcher(rest);
    boolean byPlace = row.lookingAt();
    Set<Integer> places = byPlace ? entityPlaces(items(rest, row.end())) : Set.of();
    boolean namesAll = !ASSIGNS_LIST.matcher(rest).find();
    int close = rest.indexOf(')');
    int open = rest.lastIndexOf('(', close);
    if (!byPlace && open >= 0 && row.region(close + 1, rest.length()).lookingAt()) {
      List<String> names = items(rest, open + 1).stream().map(SqlSketch::columnOf).toList();
      given.addAll(names);
      entityPlaces(items(rest, row.end())).stream()
          .filter(place -> place < names.size())
          .forEach(place -> entityColumns.add(names.get(place)));
    } else if (ONE_TABLE.matcher(rest).lookingAt()) {
      entityColumns.addAll(equalToEntity(rest, this::isEntity));
    } else {
      namesAll = false;
    }
    writes.add(
        new Written(
            table,
            entityColumns,
            places,
            namesAll ? Optional.of(given) : Optional.empty(),
            verb.equals("INSERT")
                && !UPSERT.matcher(write.group() + rest).find()
                && !catchesErrors()));
  }

  /** The columns in which the statement or subquery that begins here demands the entity's key. */
  private Set<String> demandedBy(String sql, Predicate<String> isKey) {
    String query = sql.substring(0, endOfClause(sql, UNION));
    String condition = query.substring(endOfClause(query, WHERE));
    return endOfClause(condition, OR) < condition.length()
        ? Set.of()
        : equalToEntity(SUBQUERY.matcher(condition).replaceFirst(""), isKey);
  }

  private static Set<String> equalToEntity(String sql, Predicate<String> isKey) {
    Set<String> columns = new HashSet<>();
    for (Matcher equals = EQUALS.matcher(sql); equals.find(); ) {
      if (isKey.test(items(sql, equals.end()).get(0))) {
        columns.add(columnOf(equals.group(1)));
      }
    }
    return columns;
  }

  private static Set<String> columnsIn(Pattern pattern, String sql) {
    return pattern
        .matcher(sql)
        .results()
        .map(it -> columnOf(it.group(1)))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static String columnOf(String word) {
    return lower(SqlWords.name(word.strip()));
  }

  private static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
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

  /** A function may give the same for several entities, as for price/7 and charge/7. */
  private boolean isWholeEntity(String expression) {
    return isEntity(expression) && !FUNCTION.matcher(expression).find();
  }

  /** What commas divide, up to the end of the bracket or the clause. There is at least one. */
  private static List<String> items(String sql, int from) {
    String rest = sql.substring(from);
    return divided(rest.substring(0, endOfClause(rest, CLAUSE)));
  }

  private static List<String> divided(String list) {
    String rest = list;
    List<String> items = new ArrayList<>();
    for (int end = endOfClause(rest, COMMA); end < rest.length(); end = endOfClause(rest, COMMA)) {
      items.add(rest.substring(0, end));
      rest = rest.substring(end + 1);
    }
    items.add(rest);
    return items;
  }

  /** Where the pattern first stands outside brackets, or else the bracket or the statement ends. */
  private static int endOfClause(String sql, Pattern ending) {
    Matcher end = ending.matcher(sql).useTransparentBounds(true);
    for (int at = 0, depth = 0; at < sql.length(); at++) {
      char next = sql.charAt(at);
      depth += next == '(' || next == '[' ? 1 : next == ')' || next == ']' ? -1 : 0;
      if (depth < 0 || next == ';' || depth == 0 && end.region(at, sql.length()).lookingAt()) {
        return at;
      }
    }
    return sql.length();
  }

  private static Name nameOf(Matcher found) {
    return new Name(
        SqlWords.name(Objects.toString(found.group("schema"), "")),
        SqlWords.name(found.group("name")));
  }
}
