package io.fencepost.targets.jdbc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.OwnStatements;
import io.fencepost.protocol.ReadScope;
import io.fencepost.targets.jdbc.Handover.Settings;
import io.fencepost.targets.jdbc.delivery.ReadBack;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.JsonText;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A department's {@code read} and {@code keys}. Each runs behind a savepoint that is rolled back,
 * since a delivery reads too, and MariaDB cannot make just a stretch of a transaction read-only.
 */
public final class OwnReads {
  /** A procedure could commit, and INTO makes a table or a file. */
  private static final Pattern QUERY =
      Pattern.compile("(?is)[\\s(]*(SELECT|WITH)\\b(?!.*\\bINTO\\b).*");

  /** MariaDB only warns when GROUP_CONCAT or JSON_ARRAYAGG has left rows out. */
  private static final int CUT_SHORT = 1260;

  /** A value was cut, or replaced, to make one of another type. */
  private static final int MISREAD = 1292;

  /** What a warning quotes, as far as the server has neither shortened nor escaped it. */
  private static final Pattern QUOTED = Pattern.compile("'((?:(?!\\.{3})[ -~&&[^'?\\\\]])*+)");

  /** In a main clause, such an object with nothing joined to it. */
  private static final Pattern LISTS_FIELDS =
      Pattern.compile(
          "(?i)SELECT\\s++(?:jsonb?_build_object|JSON_OBJECT)\\s*+\\( *+\\)(?:::|[\\w'\\s])*?(?:\\bFROM\\b|$)");

  private static final Pattern NAMES_A_FIELD = Pattern.compile("(?i)object\\s*+\\(\\s*+'");

  private static final ByteString NOT_JSON = ByteString.copyFromUtf8("-");

  private static final String SAVEPOINT = "fencepost_read";

  public interface Listener {
    void found(String entity, ByteString row) throws SQLException;
  }

  private final Dialect dialect;
  private final NamedStatement read;
  private final NamedStatement keys;
  private final OwnStatements own;
  private final String hash;
  private final String hashOfKeys;
  private final Supplier<List<String>> storedAsGiven;

  OwnReads(Dialect dialect, OwnStatements own) {
    this.dialect = dialect;
    this.own = own;
    storedAsGiven =
        Suppliers.memoize(
            () -> NamedStatement.parse(dialect, own.getWrite()).storedAsGiven(dialect));
    hashOfKeys = ReadBack.hashOf(own.getKeysBytes());
    read = query("read", own.getRead(), List.of("entity"));
    hash = ReadBack.hashOf(own.getReadBytes());
    keys = query("keys", own.getKeys(), List.of("after", "limit"));
    checkArgument(keys.parameters().contains("after"), "The keys statement needs :after.");
  }

  NamedStatement read() {
    return read;
  }

  /** See {@link Dialect#queryOfCommits}. */
  public Optional<Sql.Reply<List<String>>> askForCommits(Connection connection) {
    return dialect
        .queryOfCommits()
        .map(sql -> Sql.queryLater(connection, sql, List.of(), row -> row.getString(1)));
  }

  /** Tells its {@code read} from another. */
  public String hash() {
    return hash;
  }

  public String hashOfKeys() {
    return hashOfKeys;
  }

  /** What it means that an object with the given fields lacks the missing ones. */
  public ReadScope scope(List<String> path, List<String> given, List<String> missing) {
    return ReadScope.of(own, path, given, missing);
  }

  /**
   * Whether the statements show that a value, or one that it lies within, goes into a column and
   * comes back as it is. Elsewhere they may give it a default, or take something out.
   */
  public boolean mirrors(List<String> path) {
    String parameter = "value";
    boolean isMirrored =
        storedAsGiven.get().contains(parameter) && ReadScope.isReadAsColumn(own, List.of());
    for (int depth = 1; depth <= path.size(); depth++) {
      String name = path.get(depth - 1);
      if (isMirrored && own.getWrite().contains("'" + name + "'")) {
        return false;
      }
      parameter += "." + name;
      isMirrored |=
          storedAsGiven.get().contains(parameter)
              && (!names(name) || ReadScope.isReadAsColumn(own, path.subList(0, depth)));
    }
    return isMirrored;
  }

  /** False for a statement such as {@code SELECT NULL}, which says that parts do not matter. */
  public boolean seeksEntity() {
    return !read.parameters().isEmpty();
  }

  /** Whether {@code read} builds its object from fields that it {@link #names}. */
  public boolean listsItsFields() {
    return LISTS_FIELDS.matcher(read.mainClause(dialect)).lookingAt()
        && NAMES_A_FIELD.matcher(own.getRead()).find();
  }

  public boolean names(String field) {
    return own.getRead().contains("'" + field + "'");
  }

  /** Whether {@code read} takes that field out, as in {@code to_jsonb(p) - 'seen'}. */
  public boolean subtracts(String field) {
    return Pattern.compile("-\\s*" + Pattern.quote("'" + field + "'"))
        .matcher(own.getRead())
        .find();
  }

  NamedStatement keys() {
    return keys;
  }

  Optional<Step> ofNoEntity() {
    return read.defect().isEmpty()
        ? Optional.of(Step.of(read.sql(), Collections.nCopies(read.parameters().size(), null)))
        : Optional.empty();
  }

  /** The same rows, each with its part. */
  List<HeldRow> withValues(Connection connection, List<HeldRow> tokens) throws SQLException {
    return withoutWriting(
        connection,
        read,
        statement -> {
          ReadBudget ration = new ReadBudget(/* bounded= */ true);
          List<HeldRow> rows = new ArrayList<>();
          for (HeldRow token : tokens) {
            ration.requireRoom();
            HeldRow value = valueOf(statement, token.getEntity());
            ration.count(value.getValue().size());
            rows.add(token.toBuilder().mergeFrom(value).build());
          }
          return rows;
        });
  }

  /**
   * Queues a reading of each entity, which takes no round trip of its own. The listener gets the
   * texts of all its rows as they are, and must not use the connection.
   */
  public void queue(Connection connection, List<String> entities, Listener listener)
      throws SQLException {
    if (entities.isEmpty()) {
      return;
    }
    read.requireUsable();
    Consumer<Step> queue = step -> Sql.queue(connection, step.under(Settings.FOR_READS));
    queue.accept(Step.of("SAVEPOINT " + SAVEPOINT));
    for (String entity : entities) {
      List<Object> parameters =
          Collections.nCopies(read.parameters().size(), dialect.textParameter(entity));
      queue.accept(
          Step.of(read.sql(), parameters)
              .then((rows, rowsMet) -> listener.found(entity, textsIn(requireNonNull(rows)))));
    }
    queue.accept(Step.of("ROLLBACK TO SAVEPOINT " + SAVEPOINT));
    queue.accept(Step.of("RELEASE SAVEPOINT " + SAVEPOINT));
  }

  private static ByteString textsIn(ResultSet rows) throws SQLException {
    StringBuilder texts = new StringBuilder();
    while (rows.next()) {
      texts.append(Objects.toString(rows.getString(1), ""));
    }
    return ByteString.copyFromUtf8(texts.toString());
  }

  /** Those of one or more entities for which it gives anything. */
  Set<String> present(Connection connection, List<String> entities) throws SQLException {
    return withoutWriting(
        connection,
        read,
        statement -> {
          // A function may wait for its tables after its statement's snapshot was taken.
          valueOf(statement, entities.get(0));
          Set<String> found = new HashSet<>();
          for (String entity : entities) {
            if (!valueOf(statement, entity).getValue().isEmpty()) {
              found.add(entity);
            }
          }
          return found;
        });
  }

  /**
   * A statement whose order is not that of its comparison would skip keys in silence. So each page
   * is asked for again from its middle, and must go on in the same way.
   */
  List<String> keysAfter(Connection connection, String after, int most) throws SQLException {
    return withoutWriting(
        connection,
        keys,
        statement -> {
          List<String> page = listed(statement, after, most);
          if (page.contains(after) || !goesOnAlike(statement, page, most)) {
            throw new SQLException(
                "The keys statement would skip or repeat keys. It must give those that follow :after, in the very order that it compares them by.");
          }
          return page;
        });
  }

  /** As with unmapped columns, the fields that {@code read} does not give are not compared. */
  public static boolean matches(ByteString part, ByteString held) {
    if (part.isEmpty() || held.isEmpty()) {
      return part.isEmpty() && held.isEmpty();
    }
    try {
      JsonNode wanted = Fields.parse(part.toStringUtf8());
      JsonNode found = Fields.parse(held.toStringUtf8());
      if (!wanted.isObject() || !found.isObject() || found.isEmpty()) {
        return JsonText.same(wanted, found);
      }
      return found
          .propertyStream()
          .allMatch(it -> JsonText.same(fieldOf(wanted, it.getKey()), it.getValue()));
    } catch (RejectedValue unreadable) {
      return false;
    }
  }

  private static JsonNode fieldOf(JsonNode part, String name) {
    return part.has(name) ? part.get(name) : NullNode.getInstance();
  }

  private NamedStatement query(String option, String text, List<String> names) {
    NamedStatement statement =
        NamedStatement.parse(dialect, text, names::contains, ":" + String.join(" or :", names));
    checkArgument(
        QUERY.matcher(NamedStatement.outline(dialect, statement.sql())).matches(),
        "The %s statement must be a SELECT without INTO, since it may not write.",
        option);
    return statement;
  }

  private HeldRow valueOf(PreparedStatement statement, String entity) throws SQLException {
    for (int i = 0; i < read.parameters().size(); i++) {
      dialect.bindText(statement, i + 1, entity);
    }
    statement.setMaxRows(2);
    String json = null;
    try (ResultSet result = oneColumnOf(statement, "read")) {
      if (result.next()) {
        json = result.getString(1);
        if (json != null && isMangled(json, result)) {
          return unfit("The read statement gives bytes that are not UTF-8. Convert its columns.");
        }
        if (result.next()) {
          return unfit("The read statement gives several rows for it.");
        }
      }
    }
    // A key of another kind names no row. If it finds one, that is another entity's.
    Optional<String> warning = warningOf(statement, "read", json == null ? entity : null);
    if (warning.isPresent()) {
      return unfit(warning.get());
    }
    ByteString value = json == null ? ByteString.EMPTY : ByteString.copyFromUtf8(json);
    if (json != null && json.isEmpty()) {
      return unfit("The read statement gives an empty text, which is not JSON.");
    }
    return value.size() > Limits.MAX_PART_BYTES
        ? unfit("Its value is over 1 MiB.")
        : HeldRow.newBuilder().setValue(value).build();
  }

  /** The driver puts the replacement character for bytes that it cannot decode. */
  private static boolean isMangled(String text, ResultSet result) throws SQLException {
    return text.indexOf(0xfffd) >= 0 && !Utf8.isWellFormed(result.getBytes(1));
  }

  /**
   * MariaDB only warns where it gives NULL for what it cannot compute, or leaves rows out.
   *
   * @param key an argument that need not fit the type of its column
   */
  private static Optional<String> warningOf(
      PreparedStatement statement, String option, @Nullable String key) throws SQLException {
    SQLWarning first = statement.getWarnings();
    statement.clearWarnings();
    return Stream.iterate(first, Objects::nonNull, SQLWarning::getNextWarning)
        .filter(warning -> key == null || !isAbout(key, warning))
        .map(SQLWarning::getErrorCode)
        .filter(code -> code != 0)
        .findFirst()
        .map(
            code ->
                code == CUT_SHORT
                    ? "The server cut its value short. Raise group_concat_max_len."
                    : "The %s statement gives warning %d, so its answer may lack something. Run it by hand, and see SHOW WARNINGS."
                        .formatted(option, code));
  }

  /** A statement may use only a piece of the key. */
  private static boolean isAbout(String key, SQLWarning warning) {
    Matcher quoted = QUOTED.matcher(String.valueOf(warning.getMessage()));
    return warning.getErrorCode() == MISREAD && quoted.find() && key.contains(quoted.group(1));
  }

  private boolean goesOnAlike(PreparedStatement statement, List<String> page, int most)
      throws SQLException {
    if (page.isEmpty()) {
      return true;
    }
    int middle = (page.size() - 1) / 2;
    List<String> rest = page.subList(middle + 1, page.size());
    List<String> again = listed(statement, page.get(middle), most);
    int shared = Math.min(rest.size(), again.size());
    return (shared > 0 || rest.isEmpty())
        && rest.subList(0, shared).equals(again.subList(0, shared))
        && Collections.disjoint(Set.copyOf(page), again.subList(shared, again.size()));
  }

  private List<String> listed(PreparedStatement statement, String after, int most)
      throws SQLException {
    for (int i = 0; i < keys.parameters().size(); i++) {
      if (keys.parameters().get(i).equals("limit")) {
        statement.setInt(i + 1, most);
      } else {
        dialect.bindText(statement, i + 1, after);
      }
    }
    statement.setMaxRows(most);
    Set<String> page = new LinkedHashSet<>();
    try (ResultSet result = oneColumnOf(statement, "keys")) {
      boolean isPadded = result.getMetaData().getColumnTypeName(1).equals("bpchar");
      while (result.next()) {
        String key = result.getString(1);
        if (isPadded && key != null) {
          key = CharMatcher.is(' ').trimTrailingFrom(key);
        }
        if (key == null || key.isEmpty()) {
          throw new SQLException(
              "The keys statement gives a key that is NULL or empty, and so names no entity. Correct that row.");
        }
        if (isMangled(key, result)) {
          throw new SQLException(
              "The keys statement gives a key that is not UTF-8. Convert it, or correct that row.");
        }
        page.add(key);
      }
    }
    Optional<String> warning = warningOf(statement, "keys", after);
    if (warning.isPresent()) {
      throw new SQLException(warning.get());
    }
    return List.copyOf(page);
  }

  private static ResultSet oneColumnOf(PreparedStatement statement, String option)
      throws SQLException {
    ResultSet result = statement.executeQuery();
    if (result.getMetaData().getColumnCount() != 1) {
      throw new SQLException("The %s statement must give one column.".formatted(option));
    }
    return result;
  }

  private interface Asking<T> {
    T ask(PreparedStatement statement) throws SQLException;
  }

  /** After any other failure, the caller rolls the whole transaction back. */
  private <T> T withoutWriting(Connection connection, NamedStatement query, Asking<T> asking)
      throws SQLException {
    query.requireUsable();
    Savepoint before = connection.setSavepoint();
    // The rollback to the savepoint takes them back.
    Transactions.of(connection)
        .session()
        .handover()
        .between(Settings.OWN, Settings.FOR_READS)
        .ifPresent(step -> Sql.queue(connection, step));
    dialect.forbidWritesUntilRollback(connection);
    T answer;
    try (PreparedStatement statement = connection.prepareStatement(query.sql())) {
      answer = asking.ask(statement);
      if (dialect.refusePoliciesIfInDoubt(connection)) {
        answer = asking.ask(statement);
      }
    } catch (ReadBudget.Exceeded tooMany) {
      connection.rollback(before);
      throw tooMany;
    }
    dialect.requireNoneReplaced(connection);
    connection.rollback(before);
    return answer;
  }

  private static HeldRow unfit(String why) {
    return HeldRow.newBuilder().setValue(NOT_JSON).setUnfit(why).build();
  }
}
