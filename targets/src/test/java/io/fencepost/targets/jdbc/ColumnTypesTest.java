package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.core.patch.PartPatcher;
import io.fencepost.core.patch.PatchRefused;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Every column type survives an import and later writes exactly, or is refused with the reason. */
@ParameterizedClass
@EnumSource(Server.class)
class ColumnTypesTest extends OnEachServer {
  private static final String MAPPING =
      "{columns: {table: t, key_column: id, fields: {v: v, n: n}}}";
  private static final String EVERY_POSTGRES_TYPE =
      """
      SELECT format_type(oid, NULL) FROM pg_type
      WHERE typtype IN ('b', 'r', 'm') AND typinput <> 'array_in'::regproc""";
  private static final String EVERY_MARIADB_TYPE =
      """
      SELECT lower(plugin_name) FROM information_schema.plugins WHERE plugin_type = 'DATA TYPE'
      UNION SELECT data_type FROM information_schema.columns""";

  private String url = "";
  private long token;

  ColumnTypesTest(Server server) {
    super(server);
  }

  @BeforeEach
  void prepare() throws SQLException {
    url = TypeSamples.prepare(server);
  }

  @TestFactory
  Stream<DynamicTest> everyValueSurvives() throws IOException {
    Target target = connect(url, MAPPING);
    List<TypeSamples> all = new ArrayList<>(TypeSamples.of(server));
    all.addAll(server == Server.POSTGRES ? arraysOf(all) : characterSets());
    return all.stream().map(each -> dynamicTest(each.type(), () -> roundTrip(target, each)));
  }

  @TestFactory
  Stream<DynamicTest> everyValueSurvivesInAChildRow() throws IOException {
    server.execute(
        "CREATE TABLE p (id int PRIMARY KEY, n int)", "INSERT INTO p VALUES (0, 0), (1, 0)");
    Target target =
        connect(
            url,
            "{columns: {table: p, key_column: id, fields: {n: n}, children: {list: {table: t, parent_column: n, key_column: id, as_object: true, fields: {v: v, w: w}}}}}");
    return TypeSamples.of(server).stream()
        .map(each -> dynamicTest(each.type(), () -> roundTripInChildren(target, each)));
  }

  @Test
  void everyOtherTypeInTheServersCatalogueIsRefused() throws IOException {
    List<String> others =
        new ArrayList<>(server.query(server.either(EVERY_POSTGRES_TYPE, EVERY_MARIADB_TYPE)));
    for (TypeSamples sampled : TypeSamples.of(server)) {
      others.removeAll(
          server.either(
              server == Server.POSTGRES
                  ? server.query("SELECT format_type(?::regtype, NULL)", sampled.type())
                  : List.of(),
              List.of(sampled.type().replaceFirst("[ (].*", ""))));
    }
    others.addAll(
        server.either(
            List.of(
                "xml[]",
                "regclass[]",
                "pg_class",
                "int GENERATED ALWAYS AS (n + 1) STORED",
                "int GENERATED ALWAYS AS IDENTITY"),
            List.of("year(2)", "int AS (n + 1) VIRTUAL", "int AS (n + 1) STORED")));
    Target target = connect(url, MAPPING);
    for (String type : others) {
      createTable(type);
      server.execute("INSERT INTO t (id, n) VALUES (1, 0)");
      assertRefused(target, type);
    }
  }

  @Test
  void aColumnThatIsAlteredToARefusedTypeStopsDeliveriesUntilItIsMended() {
    createTable("int");
    Target target = connect(url, MAPPING);
    assertThat(verdicts(target, write("1", 1, 0, "{\"n\":0}"))).containsExactly(APPLIED);
    String alter = "ALTER TABLE t " + server.either("ALTER v TYPE %s USING NULL", "MODIFY v %s");
    server.execute(alter.formatted(server.either("regclass", "year(2)")));
    assertRefused(target, "altered");
    server.execute(alter.formatted("int"));
    assertThat(verdicts(target, write("1", 2, 1, "{\"n\":1}"))).containsExactly(APPLIED);
  }

  private void assertRefused(Target target, String type) {
    assertThat(problemsOf(target)).as(type).containsPattern("column .v. .*cannot be mapped");
    Write restore = of(Write.Kind.RESTORE, write("1", 9, 0, "{\"n\":1}"));
    assertThatThrownBy(() -> offer(target, restore)).hasMessageContaining("cannot be mapped");
    assertThatThrownBy(() -> target.read(List.of("1"), true).join())
        .hasMessageContaining("cannot be mapped");
    assertThat(server.query("SELECT n FROM t")).containsExactly("0");
  }

  private void roundTrip(Target target, TypeSamples samples) throws PatchRefused {
    List<String> values = Stream.concat(samples.values().stream(), Stream.of("NULL")).toList();
    fill(samples.type(), values);
    List<String> before = stored(samples.type());
    assertThat(problemsOf(target)).as(samples.type()).isEmpty();

    List<HeldRow> imported = target.page("", 1_000, true).join();
    assertThat(imported).hasSameSizeAs(values).allMatch(row -> Json.isValid(row.getValue()));
    List<Write> patched = new ArrayList<>();
    token++;
    for (HeldRow row : imported) {
      String part = withAnotherFieldPatched(row.getValue()).toStringUtf8();
      patched.add(of(Write.Kind.RESTORE, write(row.getEntity(), token, 0, part)));
    }
    assertThat(Offers.whole(target, patched)).as(samples.type()).allMatch(this::isApplied);
    assertThat(server.query("SELECT DISTINCT n FROM t")).containsExactly("1");
    assertThat(stored(samples.type())).as("%s after an update", samples.type()).isEqualTo(before);
    assertOnlyItsOwnRowMatches(target, patched, samples.type());

    server.execute("DELETE FROM t");
    List<Answer> answers = Offers.whole(target, patched);
    List<String> inserted = stored(samples.type());
    for (int i = 0; i < values.size(); i++) {
      if (!values.get(i).startsWith("~")) {
        assertThat(answers.get(i))
            .as("%s %s", samples.type(), values.get(i))
            .matches(this::isApplied);
        assertThat(inserted).as("%s after an insert", samples.type()).contains(before.get(i));
      }
    }
  }

  /** The second parent has no children. It makes the transactions lean. */
  private void roundTripInChildren(Target target, TypeSamples samples) {
    fill(samples.type(), samples.values());
    server.execute("ALTER TABLE t ADD w int");
    List<String> before = stored(samples.type());
    String imported = target.read(List.of("0"), true).join().get(0).getValue().toStringUtf8();
    String patched = imported.replace("\"w\":null", "\"w\":1");
    List<String> parts = new ArrayList<>(List.of(imported, patched));
    if (samples.values().stream().noneMatch(value -> value.startsWith("~"))) {
      parts.addAll(List.of("{}", imported, imported.replace("\"v\":", "\"u\":"), patched));
    }

    for (String part : parts) {
      token++;
      assertThat(
              offer(
                  target,
                  of(Write.Kind.RESTORE, write("0", token, 0, part)),
                  of(Write.Kind.RESTORE, write("1", token, 0, "{}"))))
          .allMatch(this::isApplied);
      if (part.contains("\"v\":")) {
        assertThat(stored(samples.type())).isEqualTo(before);
      }
    }
    assertThat(server.query("SELECT DISTINCT w FROM t")).containsExactly("1");
  }

  private static ByteString withAnotherFieldPatched(ByteString part) throws PatchRefused {
    String increment = json("[{'op':'increment','path':'/n','value':1}]");
    return PartPatcher.apply(ByteString.copyFromUtf8(increment), part);
  }

  private static void assertOnlyItsOwnRowMatches(Target target, List<Write> parts, String type) {
    for (HeldRow row : target.page("", 1_000, true).join()) {
      assertThat(parts.stream().filter(part -> target.matches(part.getValue(), row.getValue())))
          .as("the parts that verify takes for this row of %s", type)
          .map(Write::getEntity)
          .containsExactly(row.getEntity());
    }
  }

  private void createTable(String type) {
    server.execute(
        "DROP TABLE IF EXISTS t", "CREATE TABLE t (id int PRIMARY KEY, n int, v " + type + ")");
  }

  private void fill(String type, List<String> values) {
    createTable(type);
    List<String> rows = new ArrayList<>();
    for (String value : values) {
      String sql = value.replaceFirst("^~", "");
      rows.add(
          "(%d, 0, %s)"
              .formatted(rows.size(), server.either("(%s)::%s", "%s").formatted(sql, type)));
    }
    server.execute(
        server.either("SELECT", "SET sql_mode = 'ALLOW_INVALID_DATES', time_zone = '+00:00'"),
        "INSERT INTO t VALUES " + String.join(", ", rows));
  }

  /** Each row in the server's own terms, by a way that Fencepost does not use. */
  private List<String> stored(String type) {
    String mariaDb =
        switch (type.replaceFirst("[ (].*", "")) {
          case "float", "double" -> "CAST(v AS DOUBLE)";
          case "timestamp" -> "UNIX_TIMESTAMP(v)";
          case "enum", "set", "bit" -> "v + 0";
          default -> "HEX(CAST(v AS BINARY))";
        };
    String value = server.either("format('%L', v), v::text", mariaDb);
    return server.query("SELECT concat_ws(' ', id, " + value + ") FROM t ORDER BY id");
  }

  /** For each type, an array of each of its values, and one whose bounds do not begin at 1. */
  private static List<TypeSamples> arraysOf(List<TypeSamples> elements) {
    List<TypeSamples> arrays = new ArrayList<>();
    for (TypeSamples element : elements) {
      if (!element.type().endsWith("[]") && !element.type().equals("xml")) {
        List<String> values = new ArrayList<>();
        for (String value : element.values()) {
          String one = "(%s)::%s".formatted(value.replaceFirst("^~", ""), element.type());
          values.add("ARRAY[%s, NULL::%s]".formatted(one, element.type()));
          values.add("array_fill(%s, '{1,1}', '{0,5}')".formatted(one));
        }
        arrays.add(new TypeSamples(element.type() + "[]", values));
      }
    }
    return arrays;
  }

  /** For each character set, every sequence of one or two bytes that it can hold. */
  private List<TypeSamples> characterSets() {
    String characters =
        """
        (SELECT GROUP_CONCAT(CONVERT(UNHEX(HEX(seq)) USING %1$s) ORDER BY seq SEPARATOR '')
         FROM seq_%2$s WHERE HEX(CONVERT(UNHEX(HEX(seq)) USING %1$s)) LIKE CONCAT('%%', HEX(seq)))""";
    return server.query("SELECT character_set_name FROM information_schema.character_sets").stream()
        .map(
            name ->
                new TypeSamples(
                    "mediumtext CHARACTER SET " + name,
                    Stream.of("0_to_127", "128_to_255", "32768_to_65535_step_7")
                        .map(range -> characters.formatted(name, range))
                        .map(
                            text -> "CONCAT('%d', IFNULL(%s, ''))".formatted(text.hashCode(), text))
                        .toList()))
        .toList();
  }

  private boolean isApplied(Answer answer) {
    return answer.getVerdict() == APPLIED;
  }
}
