package io.fencepost.targets.jdbc.ties;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.fencepost.targets.jdbc.ties.EntityKey.Standard;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
              + "(?<verb>INSERT|REPLACE|MERGE|DELETE|(?<!(?<![\\p{L}\\p{N}_$])(?:KEY|FOR)\\s)"
              + "(?<!(?:DO|THEN)\\s(?=UPDATE\\sSET[\\s(]))UPDATE)\\s++"
              + "(?:(?:INTO|FROM|ONLY|IGNORE|LOW_PRIORITY)\\s++)*+"
              + NAME);

  private static final Pattern UPSERT =
      Pattern.compile("(?i)\\b(?:KEY UPDATE|ON CONFLICT|IGNORE)\\b");

  /** Where a key's refusal is caught, the first insert wins. */
  private static final Pattern CATCHES =
      Pattern.compile("(?i)\\b(?:EXCEPTION WHEN|HANDLER FOR)\\b");

  private static final Pattern CALL =
      Pattern.compile(START + "(?:(?<call>CALL )|(?=[\\p{L}\\p{N}_$.]++ ?\\())" + NAME + " ?\\(?");
  private static final Pattern SOURCE =
      Pattern.compile(
          START
              + "(?:(?<!DELETE |DISTINCT )FROM|(?:STRAIGHT_)?JOIN|TABLE|USING(?! ?\\())(?![\\p{L}\\p{N}_$])");

  /** Only what cannot be a name without quotes. To read too far only adds sources. */
  private static final Pattern END_OF_SOURCES =
      Pattern.compile(
          START
              + "(?:WHERE|(?<!FOR )(?:GROUP|ORDER) BY|HAVING|LIMIT|UNION|SELECT|RETURNING|INTO|UPDATE SET|DUPLICATE KEY)\\b");

  /** How a source begins. Functions such as EXTRACT have a value after their FROM. */
  private static final Pattern LISTED =
      Pattern.compile(
          "(?i) ?(?:(?:ONLY|LATERAL)\\b ?)?+(?:(?<bracket>\\()|%s(?![.&\\P{ASCII}])|[-+:@']|$)"
              .formatted(NAME));

  private static final Pattern WHERE = Pattern.compile(START + "WHERE\\b");
  private static final Pattern UNION = Pattern.compile(START + "UNION\\b");
  private static final Pattern ASSIGNS_LIST = Pattern.compile("\\) ?=");
  private static final Pattern NOTHING = Pattern.compile("(?!)");
  private static final Pattern COMMA = Pattern.compile(",");
  private static final Pattern AND = Pattern.compile(START + "AND\\b");
  private static final Pattern NEXT_ROW = Pattern.compile("\\) ?, ?\\(?");

  private static final Pattern END_OF_CONDITION =
      Pattern.compile(
          START + "(?:RETURNING|GROUP|HAVING|ORDER|LIMIT|FOR|LOCK IN SHARE|INTO|ON|LOOP)\\b");
  private static final Pattern EQUATION =
      Pattern.compile(
          "(?:(?:%1$s\\.)?(?<table>%1$s)\\.)?(?<column>%1$s) ?=(?<value>.*)".formatted(WORD));

  /** What follows the table's name in an update or a deletion that has only that one. */
  private static final Pattern ONE_TABLE =
      Pattern.compile(
          "(?i)(?: AS)?(?: (?<alias>%s))?? ?(?:(?:SET|WHERE|USING|RETURNING)\\b|\\)|$)"
              .formatted(WORD));

  /** SQL that is put together as it runs, and the other ways to change tables. */
  private static final Pattern OBSCURE =
      Pattern.compile(
          START
              + "(?<![.:])(?:EXECUTE\\b|(?:PREPARE|TRUNCATE|COPY|CREATE|ALTER|DROP|REFRESH) [\\p{L}_]|DO (?:'|LANGUAGE)|"
              + Pattern.quote(SqlWords.AMBIGUOUS)
              + ")");

  private static final Pattern OF_NEW =
      Pattern.compile(START + SqlWords.spellingsOf("NEW") + "\\.(" + WORD + ")");
  private static final Pattern EQUALS = Pattern.compile(START + "(" + WORD + ")\\s*+:?=");
  private static final Pattern ROW =
      Pattern.compile("(?i)(?: AS \\w++)?\\s*+(?:VALUES?\\s*+\\(|SELECT\\b)");
  private static final Pattern CLAUSE =
      Pattern.compile("(?i)\\s(?:AND|OR|WHERE|FROM|ON|THEN|RETURNING|LIMIT)\\b");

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
    Written alteredBy(String trigger, Standard standard) {
      String text = SqlWords.of(trigger);
      Set<String> columns = columnsIn(OF_NEW, text);
      columns.removeIf(it -> !EntityKey.isAssigned("NEW." + SqlWords.escaped(it), text));
      Optional<Set<String>> altered =
          standard == Standard.PROVEN && EntityKey.replacesRow(text)
              ? Optional.empty()
              : Optional.of(columns);
      Set<String> kept = new HashSet<>(entityColumns);
      if (standard == Standard.PROVEN) {
        kept.removeAll(altered.orElse(entityColumns));
      }
      return new Written(table, kept, entityPlaces, altered, onlyInserts);
    }
  }

  /**
   * @param entityPlaces which arguments are the entity's key, from 0
   * @param isProcedure whether it cannot be one of the server's own functions, or a keyword
   */
  record Called(Name routine, Set<Integer> entityPlaces, boolean isProcedure) {}

  private final String text;
  private final List<Name> sources = new ArrayList<>();
  private final EntityKey key;
  private final List<Written> writes = new ArrayList<>();
  private final List<String> doubts = new ArrayList<>();

  /**
   * @param entityWords what stands for the entity's key in it, such as a parameter's name
   */
  SqlSketch(String sql, Set<String> entityWords) {
    this(sql, entityWords, Standard.PROVEN);
  }

  SqlSketch(String sql, Set<String> entityWords, Standard standard) {
    text = SqlWords.of(sql);
    key = new EntityKey(text, entityWords, standard);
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
    for (Matcher source = SOURCE.matcher(text); source.find(); ) {
      addSources(text.substring(source.end()));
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

  /** The tables whose rows it reads. */
  List<Name> sources() {
    return sources;
  }

  /** Those in the list that begins here. A subquery or a join has a list of its own. */
  private void addSources(String sql) {
    for (String item : divided(sql.substring(0, endOfClause(sql, END_OF_SOURCES)), COMMA)) {
      Matcher first = LISTED.matcher(item);
      if (!first.lookingAt()) {
        doubts.add("has a query whose tables cannot be told");
      } else if (first.group("bracket") != null) {
        addSources(item.substring(first.end()));
      } else if (first.group("name") != null) {
        sources.add(nameOf(first));
      }
    }
  }

  private void add(Matcher write, String rest) {
    String verb = Ascii.toUpperCase(write.group("verb"));
    Name table = nameOf(write);
    String changes = rest.substring(0, endOfClause(rest, WHERE));
    Set<String> given = columnsIn(EQUALS, changes);
    Matcher oneTable = ONE_TABLE.matcher(rest);
    boolean hasOneTable = oneTable.lookingAt();
    String alias =
        hasOneTable ? Objects.toString(oneTable.group("alias"), write.group("name")) : "";
    List<String> assignments =
        hasOneTable && oneTable.end() < changes.length()
            ? items(changes, oneTable.end())
            : List.of();
    Set<String> entityColumns = equalToEntity(assignments, alias);
    if (!verb.equals("INSERT") && !verb.equals("REPLACE")) {
      Set<String> kept = new HashSet<>(demandedBy(rest, alias));
      kept.removeAll(Sets.difference(given, entityColumns));
      entityColumns.addAll(kept);
    }
    Matcher row = ROW.matcher(rest);
    boolean byPlace = row.lookingAt();
    Set<Integer> places = byPlace ? entityPlacesOfRows(rest.substring(row.end())) : Set.of();
    boolean namesAll = !ASSIGNS_LIST.matcher(rest).find();
    int close = rest.indexOf(')');
    int open = rest.lastIndexOf('(', close);
    if (!byPlace && open >= 0 && row.region(close + 1, rest.length()).lookingAt()) {
      List<String> names = items(rest, open + 1).stream().map(SqlSketch::columnOf).toList();
      given.addAll(names);
      entityPlacesOfRows(rest.substring(row.end())).stream()
          .filter(place -> place < names.size())
          .forEach(place -> entityColumns.add(names.get(place)));
    } else if (!hasOneTable) {
      namesAll = false;
    }
    boolean onlyInserts =
        verb.equals("INSERT") && !UPSERT.matcher(write.group() + rest).find() && !catchesErrors();
    if (!onlyInserts) {
      doubts.add("does more to %s than add rows".formatted(table.name()));
    }
    Optional<Set<String>> named = namesAll ? Optional.of(given) : Optional.empty();
    writes.add(new Written(table, entityColumns, places, named, onlyInserts));
  }

  /** The columns in which the statement or subquery that begins here demands the entity's key. */
  private Set<String> demandedBy(String sql, String alias) {
    String query = sql.substring(0, endOfClause(sql, UNION));
    String rest = WHERE.matcher(query.substring(endOfClause(query, WHERE))).replaceFirst("");
    return equalToEntity(termsOf(rest.substring(0, endOfClause(rest, END_OF_CONDITION))), alias);
  }

  private static List<String> termsOf(String condition) {
    List<String> terms = new ArrayList<>();
    for (String each : divided(condition, AND)) {
      String term = each.strip();
      boolean isBracket =
          term.startsWith("(") && endOfBracket(term.substring(1)) == term.length() - 2;
      terms.addAll(isBracket ? termsOf(term.substring(1, term.length() - 1)) : List.of(term));
    }
    return terms;
  }

  /** The columns of that table which one of the terms equates with the key, and says no more. */
  private Set<String> equalToEntity(List<String> terms, String alias) {
    Set<String> columns = new HashSet<>();
    for (String term : terms) {
      Matcher equation = EQUATION.matcher(term.strip());
      if (equation.matches()
          && columnOf(alias).equals(columnOf(Objects.toString(equation.group("table"), alias)))
          && key.is(equation.group("value"))) {
        columns.add(columnOf(equation.group("column")));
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
      if (key.is(expressions.get(i))) {
        places.add(i);
      }
    }
    return places;
  }

  /** The places at which all the rows of an insert have the key. It begins within the first. */
  private Set<Integer> entityPlacesOfRows(String rows) {
    Set<Integer> places = entityPlaces(items(rows, 0));
    Matcher next = NEXT_ROW.matcher(rows);
    for (int at = 0;
        next.region(at + endOfBracket(rows.substring(at)), rows.length()).lookingAt();
        at = next.end()) {
      places.retainAll(entityPlaces(items(rows, next.end())));
    }
    return UNION.matcher(rows).find() ? Set.of() : places;
  }

  /** What commas divide, up to the end of the bracket or the clause. There is at least one. */
  private static List<String> items(String sql, int from) {
    String rest = sql.substring(from);
    return divided(rest.substring(0, endOfClause(rest, CLAUSE)), COMMA);
  }

  private static List<String> divided(String list, Pattern divider) {
    String rest = list;
    List<String> items = new ArrayList<>();
    Matcher next = divider.matcher(rest);
    while (next.reset(rest).region(endOfClause(rest, divider), rest.length()).lookingAt()) {
      items.add(rest.substring(0, next.start()));
      rest = rest.substring(next.end());
    }
    items.add(rest);
    return items;
  }

  private static int endOfBracket(String sql) {
    return endOfClause(sql, NOTHING);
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
