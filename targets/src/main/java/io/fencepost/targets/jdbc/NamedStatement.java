package io.fencepost.targets.jdbc;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.mariadb.Destinations;
import io.fencepost.targets.jdbc.values.FlatFields;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A department's statement, with a {@code ?} in place of each named parameter.
 *
 * @param parameters the name of each {@code ?}, such as entity or value.field
 * @param cast the indexes of those that are all that a CAST holds
 * @param defect why it can never work, or "" if only the server can tell
 * @param utcSuffix see {@link Dialect#utcSuffix}
 */
public record NamedStatement(
    String sql, List<String> parameters, Set<Integer> cast, String defect, String utcSuffix) {
  private static final String FIELD = "value.";
  private static final Set<String> NAMES =
      Set.of("entity", "token", "previous", "value", "caller", "actor", "time");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  private static final Pattern BEFORE_CAST = Pattern.compile("(?i)\\bCAST\\s*\\(\\s*$");
  private static final Pattern AFTER_CAST = Pattern.compile("(?i)\\s+AS\\b");

  private static final Pattern CAST_PARAMETER =
      Pattern.compile(
          "(?i)\\bCAST\\s*+\\(\\s*+\\?\\s++AS\\b(?:[^()?]|\\([^()?]*+\\))*+\\)|\\?(?:::\\w++(?:\\([\\d, ]*+\\)|\\[])?)++");
  private static final Pattern CALL = Pattern.compile("(?i)\\bCALL\\b");

  /** MariaDB's one statement that holds several. */
  private static final Pattern COMPOUND =
      Pattern.compile("(?is)\\s*(BEGIN\\s+NOT\\s+ATOMIC|IF)\\b.*");

  /** Most others end the transaction, and the rest take no parameters, like PostgreSQL's DO. */
  private static final Pattern ALLOWED =
      Pattern.compile(
          "(?is)[\\s(]*(INSERT|UPDATE|DELETE|MERGE|REPLACE|CALL|SELECT|WITH|DO(?!\\s*('|LANGUAGE)))\\b.*");

  private static final Pattern WITH =
      Pattern.compile("(?is)^WITH\\b.*?\\)\\s*+(?=(?:SELECT|INSERT|UPDATE|DELETE|MERGE)\\b)");

  private static final String HIDDEN_CODE =
      "the server would run what looks like a comment. Put a space after -- or between the two"
          + " signs, and use no /*! comment.";

  /** One that writes. */
  static NamedStatement parse(Dialect dialect, String text) {
    return parse(
        dialect,
        text,
        name -> NAMES.contains(name) || name.startsWith(FIELD),
        ":entity, :token, :previous, :caller, :actor, :time, :value or :value.FIELD");
  }

  public static NamedStatement parseForEvents(Dialect dialect, String text) {
    return parse(
        dialect,
        text,
        name -> NAMES.contains(name) || name.equals("index") || name.startsWith(FIELD),
        ":entity, :token, :index, :previous, :caller, :actor, :time, :value or :value.FIELD");
  }

  static NamedStatement parse(
      Dialect dialect, String text, Predicate<String> isParameter, String choices) {
    Matcher found =
        Pattern.compile(
                "(?s)%s|--[^\\n]*|/\\*.*?\\*/|::|\\?|(?<!\\w):(?<name>[A-Za-z_]\\w*(?:\\.\\w+)*)"
                    .formatted(dialect.quotedText()))
            .matcher(text);
    List<String> parameters = new ArrayList<>();
    Set<Integer> cast = new HashSet<>();
    StringBuilder sql = new StringBuilder();
    boolean hidesCode = false;
    while (found.find()) {
      hidesCode |= dialect.mayRun(found.group());
      String name = found.group("name");
      if (name != null) {
        checkArgument(
            isParameter.test(name), "A statement has no parameter :%s. Use %s.", name, choices);
        if (BEFORE_CAST.matcher(text).region(0, found.start()).find()
            && AFTER_CAST.matcher(text).region(found.end(), text.length()).lookingAt()) {
          cast.add(parameters.size());
        }
        parameters.add(name);
      }
      // The driver would take PostgreSQL's operator ? for a parameter.
      found.appendReplacement(sql, name != null ? "?" : found.group().equals("?") ? "??" : "$0");
    }
    // After a semicolon, the driver would take even a comment for a second statement.
    String outline = outline(dialect, found.appendTail(sql).toString());
    int end = outline.replaceFirst("[\\s;]++$", "").length();
    return new NamedStatement(
        dialect.fitForParameters(sql.substring(0, end)),
        List.copyOf(parameters),
        Set.copyOf(cast),
        hidesCode ? HIDDEN_CODE : defectOf(outline.substring(0, end)),
        dialect.utcSuffix());
  }

  /**
   * The same length as the statement, with spaces for comments and apostrophes for all in quotes.
   */
  public static String outline(Dialect dialect, String sql) {
    return Pattern.compile("(?s)%s|--[^\\n]*|/\\*.*?\\*/".formatted(dialect.quotedText()))
        .matcher(sql)
        .replaceAll(
            found ->
                ("-/#".indexOf(found.group().charAt(0)) < 0 ? "'" : " ")
                    .repeat(found.group().length()));
  }

  /** Its outline from its own verb on, with spaces for all that stands within brackets. */
  String mainClause(Dialect dialect) {
    char[] text = outline(dialect, sql).toCharArray();
    for (int at = 0, depth = 0; at < text.length; at++) {
      char next = text[at];
      depth -= next == ')' ? 1 : 0;
      text[at] = depth > 0 ? ' ' : next;
      depth += next == '(' ? 1 : 0;
    }
    return WITH.matcher(new String(text).stripLeading()).replaceFirst("");
  }

  boolean isUpdate(Dialect dialect) {
    return mainClause(dialect).regionMatches(true, 0, "UPDATE", 0, 6);
  }

  /** The parameters that it puts into a column with at most a cast. A procedure may do anything. */
  List<String> storedAsGiven(Dialect dialect) {
    String bare = CAST_PARAMETER.matcher(outline(dialect, sql).replace("??", "~")).replaceAll("?");
    List<Boolean> whole = new Destinations(bare, bare).storedWhole();
    return CALL.matcher(bare).find() || whole.size() != parameters.size()
        ? List.of()
        : IntStream.range(0, whole.size()).filter(whole::get).mapToObj(parameters::get).toList();
  }

  /** The fields that it takes from a part which has those, or the ones that they lie within. */
  public List<String> fieldsAmong(List<String> ofPart) {
    return parameters.stream()
        .flatMap(
            it ->
                isField(it)
                    ? Stream.of(pointerOf(it).getMatchingProperty())
                    : ofPart.stream().filter(any -> it.equals("value")))
        .toList();
  }

  static boolean isField(String parameter) {
    return parameter.startsWith(FIELD);
  }

  /** It is about the options and not about one update, so it parks nothing. */
  void requireUsable() throws SQLException {
    if (!defect.isEmpty()) {
      throw new SQLException("A statement cannot be used: " + defect);
    }
  }

  public List<JsonNode> arguments(Write write) throws SQLException {
    return arguments(write, 0);
  }

  /** For an event, the write has that event's value, and the index is its place in its update. */
  List<JsonNode> arguments(Write write, int index) throws SQLException {
    requireUsable();
    String json = write.getValue().toStringUtf8();
    List<JsonPointer> named =
        parameters.stream()
            .filter(it -> it.startsWith(FIELD))
            .map(NamedStatement::pointerOf)
            .toList();
    Iterator<JsonNode> fields = FlatFields.of(json, named).iterator();
    List<JsonNode> arguments = new ArrayList<>();
    for (String name : parameters) {
      arguments.add(
          switch (name) {
            case "entity" -> TextNode.valueOf(write.getEntity());
            case "token" -> LongNode.valueOf(write.getToken());
            case "index" -> LongNode.valueOf(index);
            case "previous" -> LongNode.valueOf(write.getPrevious());
            case "caller" -> textOrNull(write.getAuthor().getCaller());
            case "actor" -> textOrNull(write.getAuthor().getActor());
            case "time" -> textOrNull(timeOf(write));
            case "value" -> textOrNull(json);
            default -> fields.next();
          });
    }
    return arguments;
  }

  /** The first field that is bound as a number, and whose type the statement leaves open. */
  Optional<String> uncastNumberAmong(List<JsonNode> arguments) {
    return IntStream.range(0, parameters.size())
        .filter(i -> parameters.get(i).startsWith(FIELD) && !cast.contains(i))
        .filter(i -> arguments.get(i).isNumber() || arguments.get(i).isBoolean())
        .mapToObj(parameters::get)
        .findFirst();
  }

  private String timeOf(Write write) {
    return write.getTimeMs() == 0
        ? ""
        : TIME.format(Instant.ofEpochMilli(write.getTimeMs())) + utcSuffix;
  }

  private static JsonNode textOrNull(String text) {
    return text.isEmpty() ? NullNode.getInstance() : TextNode.valueOf(text);
  }

  private static String defectOf(String outline) {
    if (COMPOUND.matcher(outline).matches()) {
      return "";
    }
    if (outline.contains(";")) {
      return "it is more than one. Put them into a procedure, and CALL that.";
    }
    return ALLOWED.matcher(outline).matches()
        ? ""
        : "it must be an INSERT, UPDATE, DELETE, MERGE, REPLACE, CALL or SELECT. Other kinds end the"
            + " transaction or take no parameters.";
  }

  private static JsonPointer pointerOf(String name) {
    return JsonPointer.compile("/" + name.substring(FIELD.length()).replace('.', '/'));
  }
}
