package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.targets.jdbc.postgres.PostgresPipelines.KEPT;

import io.fencepost.targets.jdbc.postgres.PostgresColumn.Encoding;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.ValueForm;
import io.fencepost.targets.jdbc.values.ValueForm.Scalar;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a table's columns in PostgreSQL's catalogue. A type is allowed only if it is listed
 * here, or is an enum, or is a domain, array, range or composite of allowed types.
 */
final class PostgresTypes {
  /** The others hold the identities of things in the catalogue, or do not print all they hold. */
  private static final Map<Scalar, Set<String>> BUILT_IN =
      Map.of(
          Scalar.NUMBER, words("bool int2 int4 int8 oid numeric money"),
          Scalar.FLOAT, words("float4"),
          Scalar.DOUBLE, words("float8"),
          Scalar.TIME, words("date time timetz timestamp timestamptz"),
          Scalar.HEX, words("bytea uuid inet cidr macaddr macaddr8 pg_lsn"),
          Scalar.JSON, words("json jsonb"),
          Scalar.TEXT,
              words(
                  "text varchar bpchar name bit varbit interval xml tsvector"
                      + " point line lseg box path polygon circle"));

  /** Each is extension.type. */
  private static final Set<String> OF_EXTENSIONS =
      words(
          "citext.citext hstore.hstore ltree.ltree cube.cube isn.ean13 isn.isbn isn.isbn13"
              + " isn.ismn isn.ismn13 isn.issn isn.issn13 isn.upc");

  /** What {@link #entryOf} reads, but for the modifier. */
  private static final String ENTRY =
      """
      t.oid, t.typname, t.typtype, t.typnamespace = 'pg_catalog'::regnamespace AS is_built_in,
      t.typinput = 'array_in'::regproc AS is_array, t.typelem, t.typbasetype, t.typtypmod,
      t.typrelid, format_type(t.oid, -1) AS bare""";

  private static final String ATTRIBUTES =
      KEPT
          + """
      SELECT attname, format_type(atttypid, atttypmod) AS declared, atttypmod AS modifier,
        format_type(nullif(typbasetype, 0), typtypmod) AS beneath, attnotnull,
        attgenerated <> '' AS is_generated, attidentity = 'a' AS is_identity, %s
      FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
      WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum"""
              .formatted(ENTRY);

  /**
   * An allowed type.
   *
   * @param base the name of a built-in type or of an extension's, beneath any domains, or else ""
   */
  record Type(String base, String bare, ValueForm form, Encoding encoding) {}

  /** A row of pg_type. {@code inner} is a domain's base, an array's element or a row's table. */
  private record Entry(
      long oid,
      String name,
      String bare,
      char kind,
      boolean isBuiltIn,
      long inner,
      int innerModifier,
      int modifier) {}

  private record Attribute(
      String name,
      String declared,
      String underlying,
      boolean isRequired,
      boolean isGenerated,
      boolean isIdentity,
      Entry type) {}

  private final Connection connection;
  private final Map<String, Attribute> columns = new HashMap<>();

  private PostgresTypes(Connection connection, List<Attribute> attributes) {
    this.connection = connection;
    attributes.forEach(column -> columns.put('"' + column.name() + '"', column));
  }

  static Sql.Reply<PostgresTypes> of(Connection connection, String table) {
    Sql.Reply<List<Attribute>> attributes = askForAttributes(connection, table);
    return () -> new PostgresTypes(connection, attributes.get());
  }

  /** An insert may override an identity, but an update may not. A key is never updated. */
  PostgresColumn column(String name, boolean isKey) throws SQLException {
    Attribute column = columns.get(name);
    if (column == null) {
      PostgresRewrites.requireNoneReplaced(connection);
      throw Column.refusal(name, "it is a system column, or the table has just been altered.");
    }
    if (column.isGenerated() || (column.isIdentity() && !isKey)) {
      throw Column.generated(name);
    }
    Type type = typeOf(column.type());
    if (type == null) {
      throw Column.unknownType(name, column.declared());
    }
    ValueForm form = type.encoding() == Encoding.MONEY ? money() : type.form();
    return new PostgresColumn(
        name, column.declared(), column.underlying(), column.isRequired(), type, form);
  }

  /** The sample has as many digits as any amount, whatever the locale's decimals are. */
  private ValueForm money() throws SQLException {
    String sql =
        """
        SELECT n::money::text, (-n)::money::text
        FROM (SELECT 10::numeric ^ (18 - scale(0::money::numeric))) AS sample(n)""";
    return Sql.query(
            connection,
            sql,
            List.of(),
            row -> new ValueForm.Money(row.getString(1), row.getString(2)))
        .get(0);
  }

  /** Null if it is not allowed. */
  private @Nullable Type typeOf(Entry type) throws SQLException {
    return switch (type.kind()) {
      case 'b' -> type.isBuiltIn() ? builtIn(type) : ofExtension(type);
      case 'e' -> new Type("", type.bare(), Scalar.TEXT, Encoding.SCALAR);
      case 'd' -> typeOf(entry(type.inner(), type.innerModifier()));
      case 'a' -> array(type);
      case 'c' -> composite(type);
      case 'r' -> range(type, "rngtypid");
      case 'm' -> range(type, "rngmultitypid");
      default -> null;
    };
  }

  private static @Nullable Type builtIn(Entry type) {
    Encoding encoding =
        switch (type.name()) {
          case "json", "jsonb" -> Encoding.JSON;
          case "money" -> Encoding.MONEY;
          case "xml" -> Encoding.TEXT;
          case "bpchar" -> type.modifier() < 0 ? Encoding.SCALAR : Encoding.PADDED;
          default -> Encoding.SCALAR;
        };
    return BUILT_IN.entrySet().stream()
        .filter(names -> names.getValue().contains(type.name()))
        .map(names -> new Type(type.name(), type.bare(), names.getKey(), encoding))
        .findFirst()
        .orElse(null);
  }

  /** Anyone may name a type "citext", so it is known by the extension that made it. */
  private @Nullable Type ofExtension(Entry type) throws SQLException {
    String sql =
        """
        SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE classid = 'pg_type'::regclass AND objid = ?::oid AND deptype = 'e'""";
    // hstore turns itself into a JSON object, which it cannot read back.
    boolean isHstore = type.name().equals("hstore");
    Encoding encoding = isHstore ? Encoding.TEXT : Encoding.SCALAR;
    return OF_EXTENSIONS.contains(Sql.text(connection, sql, type.oid()) + "." + type.name())
        ? new Type(
            type.name(), type.bare(), isHstore ? new PostgresTexts.Hstore() : Scalar.TEXT, encoding)
        : null;
  }

  private @Nullable Type array(Entry type) throws SQLException {
    Type element = innerType(entry(type.inner(), -1));
    return element == null
        ? null
        : container(type, new ValueForm.ArrayOf(element.form()), Encoding.ARRAY, nests(element));
  }

  private @Nullable Type composite(Entry type) throws SQLException {
    Map<String, ValueForm> forms = new LinkedHashMap<>();
    boolean allNest = true;
    for (Attribute attribute : attributes(type.inner())) {
      Type inner = innerType(attribute.type());
      if (inner == null) {
        return null;
      }
      forms.put(attribute.name(), inner.form());
      allNest &= nests(inner);
    }
    return container(type, new ValueForm.Composite(forms), Encoding.COMPOSITE, allNest);
  }

  private @Nullable Type range(Entry type, String column) throws SQLException {
    String sql = "SELECT rngsubtype FROM pg_range WHERE " + column + " = ?::oid";
    Type bound = innerType(entry(Long.parseLong(Sql.text(connection, sql, type.oid())), -1));
    return bound == null ? null : new Type("", type.bare(), bound.form().ofText(), Encoding.SCALAR);
  }

  /** Within another value, XML loses its declaration. */
  private @Nullable Type innerType(Entry entry) throws SQLException {
    Type type = typeOf(entry);
    return type == null || type.base().equals("xml") ? null : type;
  }

  /** What JSON cannot tell apart travels as the server's own text. */
  private static Type container(Entry type, ValueForm form, Encoding encoding, boolean fitsJson) {
    return fitsJson
        ? new Type("", type.bare(), form, encoding)
        : new Type("", type.bare(), new PostgresTexts.Nested(form), Encoding.TEXT);
  }

  /** Within JSON, a json would mix up its null with NULL, and an array would lose its bounds. */
  private static boolean nests(Type type) {
    return !Set.of(Encoding.JSON, Encoding.ARRAY, Encoding.TEXT).contains(type.encoding());
  }

  /** Takes a name or an OID. */
  private List<Attribute> attributes(Object table) throws SQLException {
    return askForAttributes(connection, table).get();
  }

  private static Sql.Reply<List<Attribute>> askForAttributes(Connection connection, Object table) {
    return Sql.queryLater(
        connection,
        ATTRIBUTES,
        List.of(table),
        row ->
            new Attribute(
                row.getString("attname"),
                row.getString("declared"),
                Objects.toString(row.getString("beneath"), row.getString("declared")),
                row.getBoolean("attnotnull"),
                row.getBoolean("is_generated"),
                row.getBoolean("is_identity"),
                entryOf(row, row.getInt("modifier"))));
  }

  private Entry entry(long oid, int modifier) throws SQLException {
    String sql = "SELECT " + ENTRY + " FROM pg_type t WHERE t.oid = ?::oid";
    return Sql.query(connection, sql, List.of(oid), row -> entryOf(row, modifier)).get(0);
  }

  private static Entry entryOf(ResultSet row, int modifier) throws SQLException {
    char kind = row.getBoolean("is_array") ? 'a' : row.getString("typtype").charAt(0);
    return new Entry(
        row.getLong("oid"),
        row.getString("typname"),
        row.getString("bare"),
        kind,
        row.getBoolean("is_built_in"),
        row.getLong(kind == 'a' ? "typelem" : kind == 'd' ? "typbasetype" : "typrelid"),
        row.getInt("typtypmod"),
        modifier);
  }

  private static Set<String> words(String list) {
    return Set.of(list.split(" ", -1));
  }
}
