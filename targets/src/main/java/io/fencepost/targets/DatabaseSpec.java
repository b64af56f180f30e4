package io.fencepost.targets;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.fencepost.protocol.ChildMapping;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.MappedColumns;
import io.fencepost.protocol.MappedList;
import io.fencepost.protocol.OwnStatements;
import io.fencepost.protocol.TypedJson;
import io.fencepost.targets.jdbc.children.ChildOptions;
import io.fencepost.targets.store.DividedStore;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads and checks how an operator describes a database. What is wrong is thrown as {@link
 * IllegalArgumentException}, whose message never quotes something that might hold a password.
 */
public final class DatabaseSpec {
  public static final int MAX_CONNECTIONS = 64;

  /** Every charter and every reign's first record carries each database's description. */
  private static final int MAX_BYTES = 16 * 1024;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

  private DatabaseSpec() {}

  /** Reads {@code name=address}. The result has no id yet, and is not {@link #checked}. */
  public static Database parse(String spec) {
    String[] pair = spec.split("=", 2);
    checkArgument(
        pair.length == 2 && !isJdbc(spec),
        "Write each database as NAME=HOST:PORT or NAME=jdbc:postgresql://HOST:PORT/DATABASE.");
    return Database.newBuilder().setName(checkName(pair[0])).setAddress(pair[1]).build();
  }

  /** Whether the database may get any write that does more than set a state. */
  public static boolean keepsTokenCopies(JdbcOptions options) {
    OwnStatements own = options.getStatements();
    return options.getEventsCount() > 0
        || !own.getDelete().isBlank()
        || !own.getWrite().equals(own.getRestore());
  }

  public static boolean isJdbc(String address) {
    return address.regionMatches(true, 0, "jdbc:", 0, "jdbc:".length());
  }

  /** Reads a JSON object whose keys are the fields of {@link JdbcOptions}. */
  public static JdbcOptions options(Path file) throws IOException {
    JsonNode json = TypedJson.read(Files.readAllBytes(file), file.toString());
    checkArgument(
        json.findValue("password") == null,
        "The options must not hold a password. Give \"password_file\" or \"password_env\" instead.");
    // The parser would quote it, and it may be the password's file, named by mistake.
    checkArgument(
        json.isObject(), "The options must be a JSON object. docs/configuration.md lists them.");
    return options(json.toString());
  }

  /** Not for what a user has typed: this parser is lenient, and stops after the first value. */
  @VisibleForTesting
  public static JdbcOptions options(String json) {
    JdbcOptions.Builder options = JdbcOptions.newBuilder();
    try {
      JsonFormat.parser().merge(json, options);
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalArgumentException(
          "The options cannot be read: %s. docs/configuration.md lists them."
              .formatted(malformed.getMessage()),
          malformed);
    }
    return options.build();
  }

  /** As {@link #options(String)} reads them. */
  public static String toJson(JdbcOptions options) {
    try {
      return JsonFormat.printer().preservingProtoFieldNames().print(options);
    } catch (InvalidProtocolBufferException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Whatever can be told without connecting. Only a checked database may be logged or shown. */
  public static Database checked(Database database) {
    String name = checkName(database.getName());
    if (isJdbc(database.getAddress())) {
      JdbcAddress.parse(database.getAddress());
      checkArgument(
          !JdbcAddress.hasSecret(database.getAddress()),
          "The URL of %s holds a password, and URLs are logged and shown. Take it out, and give"
              + " the option password_file or password_env, which each node reads for itself.",
          name);
      Optional<String> unsafe = JdbcAddress.unsafeParameter(database.getAddress());
      checkArgument(
          unsafe.isEmpty(),
          "The URL of %s sets %s, with which the driver would load code or share files. Take it out.",
          name,
          unsafe.orElse(""));
      checkOptions(database.getJdbc());
      // It connects to nothing yet. Were it to throw once listed, it would stop every node.
      Targets.connect(database, () -> Usage.NEW, Optional.empty(), Targets.IN_A_MOMENT).close();
    } else {
      checkArgument(
          DividedStore.storesOf(database.getAddress()).stream().allMatch(DatabaseSpec::isStore),
          "The address of %s is not an address. Write host:port for a stand-in store, or a URL"
              + " such as jdbc:postgresql://host:5432/pharmacy.",
          name);
      checkArgument(!database.hasJdbc(), "%s is a stand-in store, which takes no options.", name);
    }
    checkArgument(
        database.getSerializedSize() <= MAX_BYTES,
        "The description of %s is over %s bytes. Move long statements into a procedure.",
        name,
        MAX_BYTES);
    return database;
  }

  /**
   * The same for a description that an operator gives now. A charter may hold one that fails this,
   * from an earlier version: that database is down until it is changed, and nothing else is.
   */
  public static Database checkedAsNew(Database database) {
    checked(database);
    if (isJdbc(database.getAddress())) {
      Optional<String> flaw =
          JdbcAddress.parse(database.getAddress()).flawAsNew(database.getJdbc().getUser());
      checkArgument(
          flaw.isEmpty(), "The URL of %s is refused. %s", database.getName(), flaw.orElse(""));
    }
    return database;
  }

  /** Whether the cluster was restored, and has not been let write to this database yet. */
  public static boolean awaitsResuming(Database database) {
    return database.getRestoreStage() == Database.RestoreStage.WAITING
        || database.getRestoreStage() == Database.RestoreStage.LEFT_OUT;
  }

  /**
   * Where its tokens are kept, as far as its description tells. Two databases that shared a place
   * would take each other's tokens for their own.
   */
  public static List<String> fences(Database database) {
    if (!isJdbc(database.getAddress())) {
      return DividedStore.storesOf(database.getAddress());
    }
    String table = fenceTable(database.getJdbc()).toLowerCase(Locale.ROOT);
    return JdbcAddress.parse(database.getAddress()).placesOf(table);
  }

  /**
   * Fails if another database is mapped to the same table, as far as their descriptions tell. A
   * deletion for either would delete the other's columns too.
   */
  public static void checkOwnsItsRows(Database database, List<Database> all) {
    for (Database other : all) {
      checkArgument(
          other.getId() == database.getId()
              || Collections.disjoint(mappedTables(database), mappedTables(other)),
          "%s and %s are mapped to one table, so a deletion for either would destroy the other's data. Map all of its columns in one database.",
          other.getName(),
          database.getName());
    }
  }

  /**
   * The others that are mapped to a table of the same name, in any schema of the same kind of
   * server. Only the servers can tell whether that is the same table.
   */
  public static List<Database> namesakesOf(Database database, List<Database> all) {
    String table = bareTableOf(database);
    return all.stream()
        .filter(other -> !other.getName().equals(database.getName()))
        .filter(other -> !table.isEmpty() && table.equalsIgnoreCase(bareTableOf(other)))
        .filter(other -> isPostgres(other) == isPostgres(database))
        .toList();
  }

  private static boolean isPostgres(Database database) {
    return JdbcAddress.parse(database.getAddress()).isPostgres();
  }

  private static String bareTableOf(Database database) {
    String table = database.getJdbc().getColumns().getTable();
    return table.substring(table.lastIndexOf('.') + 1);
  }

  /** Where its rows are, in the form of {@link #fences}. Empty unless it has a column mapping. */
  public static List<String> mappedTables(Database database) {
    ColumnMapping mapping = database.getJdbc().getColumns();
    return Stream.concat(
            Stream.of(mapping.getTable()),
            MappedList.allOf(mapping).stream().map(it -> it.mapping().getTable()))
        .filter(table -> !table.isEmpty())
        .map(table -> table.toLowerCase(Locale.ROOT))
        .flatMap(table -> JdbcAddress.parse(database.getAddress()).placesOf(table).stream())
        .toList();
  }

  /**
   * The columns that a change would have written from parts that did not begin from them. If the
   * entities get other rows, that is the key column, and so every row.
   */
  public static List<String> newlyMapped(Database before, Database after) {
    if (!after.getJdbc().hasColumns()) {
      return List.of();
    }
    ColumnMapping old = before.getJdbc().getColumns();
    ColumnMapping wanted = after.getJdbc().getColumns();
    if (mapsOtherRows(before, after)) {
      return List.of(wanted.getKeyColumn());
    }
    Map<String, String> had = MappedColumns.fieldsOf(old);
    // A child table whose rows get other parents or keys keeps nothing of its earlier mapping.
    for (MappedList list : MappedList.allOf(wanted)) {
      if (old.getChildrenMap().values().stream().noneMatch(it -> hasSameRows(it, list.mapping()))) {
        list.fields().keySet().forEach(column -> had.remove(list.nameOf(column)));
      }
    }
    return MappedColumns.fieldsOf(wanted).entrySet().stream()
        .filter(column -> !had.entrySet().contains(column))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean hasSameRows(ChildMapping one, ChildMapping other) {
    String key = one.getKeyColumn();
    return one.toBuilder().clearFields().build().equals(other.toBuilder().clearFields().build())
        && one.getFieldsOrDefault(key, key).equals(other.getFieldsOrDefault(key, key));
  }

  /** Whether the mapping gets another table, key column or prefix. */
  public static boolean mapsOtherRows(Database before, Database after) {
    return !rowsOf(before).equals(rowsOf(after));
  }

  private static ColumnMapping rowsOf(Database database) {
    return database.getJdbc().getColumns().toBuilder().clearFields().clearChildren().build();
  }

  /** Whether it is written by its own statements, and has none that read. */
  public static boolean givesOnlyTokens(Database database) {
    JdbcOptions options = database.getJdbc();
    return options.hasStatements() && options.getStatements().getRead().isBlank();
  }

  /** Of one that {@link #givesOnlyTokens}. */
  public static String whyNotImportable(Database database) {
    return "%s is written by its own statements, so its rows cannot be read back and imported. Add the statements read and keys to its options."
        .formatted(database.getName());
  }

  /** The one that the options name, or the default for their way of writing. */
  public static String fenceTable(JdbcOptions options) {
    if (!options.getFenceTable().isEmpty()) {
      return options.getFenceTable();
    }
    return options.hasColumns() || options.hasStatements() ? "fencepost_fence" : "fencepost_parts";
  }

  private static void checkOptions(JdbcOptions options) {
    checkArgument(
        Integer.compareUnsigned(options.getConnections(), MAX_CONNECTIONS) <= 0,
        "Give each node 1 to %s connections.",
        MAX_CONNECTIONS);
    checkArgument(
        !options.hasPasswordFile() || Path.of(options.getPasswordFile()).isAbsolute(),
        "Give the whole path of password_file, since each node reads it for itself.");
    checkArgument(
        !options.hasPasswordEnv() || options.getPasswordEnv().matches("[A-Za-z_]\\w*"),
        "password_env takes the name of an environment variable, and not the password.");
    checkArgument(
        options.getReceives().isEmpty()
            || (options.getReceives().equals(HistoryEvents.ALL)
                && options.getWayCase() == JdbcOptions.WayCase.WAY_NOT_SET
                && options.getEventsCount() == 0),
        "\"receives\" can only be \"all\", in a database without columns, statements or events.");
    ColumnMapping columns = options.getColumns();
    checkArgument(
        !options.hasColumns()
            || (!columns.getTable().isEmpty()
                && !columns.getKeyColumn().isEmpty()
                && columns.getFieldsCount() > 0),
        "\"columns\" needs a table, a key_column and at least one of fields.");
    ChildOptions.check(columns);
    checkArgument(
        !options.hasStatements() || !options.getStatements().getWrite().isBlank(),
        "\"statements\" needs at least write.");
    checkArgument(
        options.getStatements().getRead().isBlank() == options.getStatements().getKeys().isBlank(),
        "\"statements\" needs both read and keys, or neither.");
    options
        .getTiedEventsList()
        .forEach(
            type ->
                checkArgument(
                    options.containsEvents(type),
                    "Each type in \"tied_events\" must be one of \"events\"."));
    options
        .getEventsMap()
        .forEach(
            (type, statement) -> {
              checkArgument(
                  Limits.isEventType(type),
                  "Each type in \"events\" must be %s.",
                  Limits.EVENT_TYPE_RULE);
              checkArgument(!statement.isBlank(), "The event %s needs a statement.", type);
            });
  }

  public static String checkName(String name) {
    checkArgument(
        NAME.matcher(name).matches(),
        "The database name '%s' is not allowed. Use 1 to 64 letters, digits, '-', '_' or '.',"
            + " starting with a letter or digit.",
        name.replaceFirst("(?s):.*", ":..."));
    return name;
  }

  private static boolean isStore(String address) {
    try {
      HostAndPort parsed = HostAndPort.fromString(address);
      // gRPC takes only a host that a URI can have.
      URI uri = new URI(null, null, parsed.getHost(), parsed.getPortOrDefault(0), null, null, null);
      return uri.getPort() > 0 && parsed.getHost().matches("[\\w.:%-]+");
    } catch (IllegalArgumentException | URISyntaxException malformed) {
      return false;
    }
  }
}
