package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A department's {@code read} and {@code keys}, as docs/databases.md has them. */
@ParameterizedClass
@EnumSource(Server.class)
class OwnReadsTest extends OnEachServer {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String ID = "CAST(SUBSTR(:entity, 9) AS integer)";
  private static final String KEYS =
      "SELECT CONCAT('patient/', patient) FROM orders WHERE (:after = '' OR patient > CAST(NULLIF(SUBSTR(:after, 9), '') AS integer)) GROUP BY patient ORDER BY patient LIMIT :limit";

  private final String read;

  OwnReadsTest(Server server) {
    super(server);
    String drugs =
        server.either(
            "json_build_object('drugs', json_agg(drug ORDER BY drug))",
            "JSON_OBJECT('drugs', JSON_ARRAYAGG(drug ORDER BY drug))");
    read = "SELECT %s FROM orders WHERE patient = %s GROUP BY patient".formatted(drugs, ID);
  }

  @BeforeEach
  void fillOrders() {
    server.execute(
        "CREATE TABLE orders (patient int, drug text)",
        "INSERT INTO orders VALUES (2, 'aspirin')",
        "INSERT INTO orders VALUES "
            + String.join(
                ",", IntStream.rangeClosed(1, 30).mapToObj(i -> "(" + i + ", 'zinc')").toList()));
  }

  @Test
  void readGivesEachPartBesideItsToken() {
    Target target = with(read, KEYS);
    assertThat(problemsOf(target)).isEmpty();
    offer(target, order("patient/31").build());

    List<HeldRow> rows = target.read(List.of("patient/2", "patient/31", "patient/99"), true).join();

    assertThat(rows).extracting(HeldRow::getToken).containsExactly(0L, 7L, 0L);
    assertThat(rows)
        .allMatch(HeldRow::hasValue)
        .extracting(row -> row.getValue().toStringUtf8().replace(" ", ""))
        .containsExactly(json("{'drugs':['aspirin','zinc']}"), json("{'drugs':['iron']}"), "");
  }

  @Test
  void onlyTheFieldsThatReadGivesAreCompared() {
    Target target = with(read, KEYS);
    ByteString held = bytes("{'drugs': ['iron'], 'dose': 1.0, 'note': null}");

    assertThat(target.matches(bytes("{'last':1,'dose':1,'drugs':['iron']}"), held)).isTrue();
    assertThat(target.matches(bytes("{'dose':1,'drugs':['iron','zinc']}"), held)).isFalse();
    assertThat(target.matches(bytes("{'drugs':['iron']}"), held)).isFalse();
    assertThat(target.matches(bytes("{'drugs':['iron']}"), bytes("{}"))).isFalse();
    assertThat(target.matches(ByteString.EMPTY, held)).isFalse();
    assertThat(target.matches(held, ByteString.EMPTY)).isFalse();
  }

  @Test
  void keysPagesThroughEveryEntityOnce() {
    Target target = with(read, KEYS);
    List<String> all = new ArrayList<>();
    for (List<String> page = target.ownKeys("", 7).join();
        !page.isEmpty();
        page = target.ownKeys(page.get(page.size() - 1), 7).join()) {
      all.addAll(page);
    }

    assertThat(all).isEqualTo(IntStream.rangeClosed(1, 30).mapToObj(i -> "patient/" + i).toList());
  }

  @Test
  void keysThatWouldSkipOrRepeatFail() {
    String byText =
        "SELECT CONCAT('patient/', patient) FROM orders WHERE CONCAT('patient/', patient) > :after ";
    for (String keys :
        List.of(
            byText + "ORDER BY patient", byText + "ORDER BY 1 DESC", KEYS.replace(" > ", " >= "))) {
      Target target = with(read, keys);
      assertThat(problemsOf(target)).as(keys).contains("skip or repeat");
      assertThatThrownBy(target.ownKeys("", 100)::join).hasMessageContaining("skip or repeat");
    }
  }

  @Test
  void aFirstUpdateIsRefusedIfTheDatabaseHoldsAPartThatWasNeverAdopted() {
    Target target = with(read, KEYS);

    assertThat(
            verdicts(
                target,
                order("patient/2").setFirst(true).build(),
                order("patient/31").setFirst(true).build(),
                order("patient/3").build()))
        .containsExactly(Verdict.UNADOPTED, Verdict.APPLIED, Verdict.APPLIED);
    assertThat(server.query("SELECT patient FROM orders WHERE drug = 'iron' ORDER BY 1"))
        .containsExactly("3", "31");
  }

  @Test
  void neitherCanWrite() {
    String body = "INSERT INTO orders VALUES (0, 'smuggled')";
    server.execute(
        "CREATE FUNCTION smuggle(e text) RETURNS text "
            + server
                .either("LANGUAGE sql AS $$%s RETURNING NULL::text$$", "BEGIN %s; RETURN NULL; END")
                .formatted(body));
    Target reading = with("SELECT smuggle(:entity)", KEYS);
    Target listing = with(read, "SELECT smuggle(:after)");
    reading.createTables().join();

    assertThat(problemsOf(reading)).containsPattern("(?i)read.only");
    assertThat(problemsOf(listing)).containsPattern("(?i)read.only");
    assertThat(reading.read(List.of("patient/1"), true)).failsWithin(PATIENCE);
    assertThat(listing.ownKeys("", 5)).failsWithin(PATIENCE);
    reading
        .apply(List.of(order("patient/31").setFirst(true).build()))
        .exceptionally(refused -> List.of())
        .join();
    assertThat(server.query("SELECT 1 FROM orders WHERE drug = 'smuggled'")).isEmpty();
  }

  @Test
  void checkFindsAReadThatCannotServe() {
    assertThat(problemsOf(with(read.replace(" GROUP BY patient", ""), KEYS)))
        .contains("does not have");
    assertThat(problemsOf(with("SELECT '1' FROM orders WHERE patient = " + ID, KEYS)))
        .contains("several rows");
    assertThat(problemsOf(with("SELECT drug FROM orders WHERE patient = " + ID, KEYS)))
        .contains("not JSON");
    assertThat(problemsOf(with("SELECT 1, 2 FROM orders WHERE patient = " + ID, KEYS)))
        .contains("one column");
    assertThat(problemsOf(with(read + " HAVING 1 = 0", KEYS))).contains("gives no part");
    assertThat(problemsOf(with(read.replace("orders", "nowhere"), KEYS))).contains("nowhere");
  }

  @Test
  void statementsOfTheWrongKindAreRefusedAtOnce() {
    assertThatThrownBy(() -> with("CALL state(:entity)", KEYS)).hasMessageContaining("a SELECT");
    assertThatThrownBy(() -> with("SELECT 1 INTO t", KEYS)).hasMessageContaining("a SELECT");
    assertThatThrownBy(() -> with("SELECT :value", KEYS)).hasMessageContaining("Use :entity.");
    assertThatThrownBy(() -> with(read, "SELECT 'a'")).hasMessageContaining("needs :after");
    assertThatThrownBy(
            () -> DatabaseSpec.checked(Server.database(server.process().url(), options("", KEYS))))
        .hasMessageContaining("both read and keys");
  }

  @Test
  void theManualsStatementsForPartsThatDoNotMatterGiveNothing() {
    Target target = with("SELECT NULL", "SELECT NULL WHERE :after = '' AND FALSE");

    assertThat(problemsOf(target)).isEmpty();
    assertThat(target.ownKeys("", 5).join()).isEmpty();
    assertThat(verdicts(target, order("patient/2").setFirst(true).build()))
        .containsExactly(Verdict.APPLIED);
    assertThat(target.read(List.of("patient/2"), true).join().get(0).getValue()).isEmpty();
  }

  @Test
  void aLookFindsRowsAndTokensAndMakesNoTable() {
    Target blind = with("", "");
    assertThat(with(read, KEYS).holdsAnything().join()).isTrue();
    assertThat(blind.holdsAnything().join()).isFalse();
    assertThat(connect("{}").holdsAnything().join()).isFalse();
    assertThat(
            server.query(
                "SELECT 1 FROM information_schema.tables WHERE table_name LIKE 'fencepost%'"))
        .isEmpty();

    offer(blind, order("patient/31").build());
    assertThat(blind.holdsAnything().join()).isTrue();
  }

  @Test
  void bytesThatAreNotUtf8AreUnfitButTheReplacementCharacterIsNot() {
    String read = server.either("SELECT convert_from('\\x22%s22', 'UTF8')", "SELECT x'22%s22'");

    assertThat(with(read.formatted("efbfbd"), KEYS).read(List.of("a"), true).join())
        .allMatch(row -> row.getValue().size() == 5);
    assertThat(with(read.formatted("f8"), KEYS).read(List.of("a"), true).join())
        .allMatch(row -> !row.getUnfit().isEmpty() || row.getValue().equals(Reading.UNREADABLE));
  }

  private Target with(String reading, String keys) {
    return connect(options(reading, keys));
  }

  private static String options(String reading, String keys) {
    ObjectNode options = JsonNodeFactory.instance.objectNode();
    options
        .putObject("statements")
        .put("write", "INSERT INTO orders VALUES (" + ID + ", :value.last)")
        .put("read", reading)
        .put("keys", keys);
    return options.toString();
  }

  private static Write.Builder order(String entity) {
    return Write.newBuilder().setEntity(entity).setToken(7).setValue(bytes("{'last':'iron'}"));
  }

  private static ByteString bytes(String withSingleQuotes) {
    return ByteString.copyFromUtf8(json(withSingleQuotes));
  }
}
