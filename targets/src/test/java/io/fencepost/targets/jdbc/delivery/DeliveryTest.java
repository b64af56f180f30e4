package io.fencepost.targets.jdbc.delivery;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.CONFLICT;
import static io.fencepost.protocol.Answer.Verdict.GAP;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static io.fencepost.targets.TargetConformance.answer;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.collect.Sets;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Finding.Level;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.Offers;
import io.fencepost.targets.jdbc.OnEachServer;
import io.fencepost.targets.jdbc.Server;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class DeliveryTest extends OnEachServer {
  private static final String MAPPED =
      "{columns: {table: beds, key_column: id, fields: {bed: bed}}}";

  private final Offers offers = new Offers();

  DeliveryTest(Server server) {
    super(server);
  }

  @Test
  void aTriggerSeesEveryWriteOnceAndInOrderWhileCouriersRaceFromTheFirstUse() throws SQLException {
    List<String> deadlocksBefore = deadlocksOnPostgres();
    List<Target> couriers =
        Stream.generate(() -> connect("{independent_entities: true}")).limit(4).toList();
    couriers.stream().map(Offers::touch).toList().forEach(CompletableFuture::join);
    server.execute("CREATE TABLE audit (n SERIAL, entity text, token bigint)");
    addTrigger(
        "fencepost_parts", "INSERT INTO audit (entity, token) VALUES (NEW.entity, NEW.token)");
    Random random = new Random(1);
    List<Write> offered = new ArrayList<>();
    List<CompletableFuture<List<Answer>>> calls = new ArrayList<>();
    for (int call = 0; call < 64; call++) {
      List<Write> batch = new ArrayList<>();
      for (int entity : random.ints(0, 400).distinct().limit(60).toArray()) {
        for (int token = 1, last = 1 + random.nextInt(5); token <= last; token++) {
          batch.add(write("e" + entity, token, token - 1));
        }
      }
      offered.addAll(batch);
      calls.add(offers.deliver(couriers.get(call % 4), batch));
    }
    List<Answer> answers = calls.stream().flatMap(call -> call.join().stream()).toList();
    assertThat(answers).extracting(Answer::getVerdict).isSubsetOf(APPLIED, STALE);
    Map<String, Integer> seen = new HashMap<>();
    List<String> audit = server.query("SELECT concat(entity, ' ', token) FROM audit ORDER BY n");
    for (String line : audit) {
      assertThat(line).endsWith(" " + seen.merge(line.split(" ", -1)[0], 1, Integer::sum));
    }
    assertThat(Set.copyOf(audit)).isEqualTo(Set.copyOf(linesOf(offered.stream())));
    List<String> applied =
        linesOf(
            IntStream.range(0, offered.size())
                .filter(place -> answers.get(place).getVerdict() == APPLIED)
                .mapToObj(offered::get));
    assertThat(applied).doesNotHaveDuplicates();
    assertThat(Sets.difference(Set.copyOf(audit), Set.copyOf(applied)))
        .as("what took effect, and was never answered APPLIED")
        .isSubsetOf(Set.copyOf(linesOf(offers.cutShort().stream())));
    assertThat(deadlocksOnPostgres()).isEqualTo(deadlocksBefore);
  }

  /** The rejected write divides the batch, and the loss falls between its transactions. */
  @Test
  void aBatchDoesNotGoOnInAServerThatLacksItsBeginning() {
    assumeThat(server).isEqualTo(Server.POSTGRES);
    Target target = connect("{}");
    offer(target);
    BooleanSupplier failingOver =
        () -> {
          server.query(
              """
              WITH lost AS (DELETE FROM fencepost_parts RETURNING 1)
              SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity, lost
              WHERE usename = user AND pid <> pg_backend_pid()""");
          return true;
        };

    List<Write> batch = List.of(write("a", 1, 0), write("b", 2, 0, "no JSON"), write("c", 3, 0));

    assertThat(target.apply(batch, failingOver).join())
        .extracting(Answer::getVerdict)
        .containsExactly(APPLIED, VERDICT_UNSPECIFIED, VERDICT_UNSPECIFIED);
  }

  /** Other tests share the server. A session may keep its count to itself until it ends. */
  private List<String> deadlocksOnPostgres() throws SQLException {
    if (server != Server.POSTGRES) {
      return List.of();
    }
    server.executeAsAdmin(
        """
        SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
        WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()""");
    return server.query("SELECT sum(deadlocks) FROM pg_stat_database");
  }

  private static List<String> linesOf(Stream<Write> writes) {
    return writes.map(write -> write.getEntity() + " " + write.getToken()).toList();
  }

  @Test
  void anAnswerThatChangesNothingStillWaitsForASyncOnMariaDb() {
    Target target = connect("{}");
    offer(target, write("a", 1, 0));
    assertThat(verdicts(target, write("a", 1, 0))).containsExactly(STALE);
    if (server == Server.MARIADB) {
      assertThat(server.query("SELECT sum(syncs) FROM fencepost_parts_sync")).containsExactly("1");
    }
  }

  @Test
  void aRejectionStopsOnlyItsOwnChainAndSaysWhy() {
    server.execute(
        "CREATE TABLE beds (id int PRIMARY KEY, bed int, CONSTRAINT real_bed CHECK (bed > 0))");
    List<Write> batch = new ArrayList<>();
    for (int id = 0; id < 100; id++) {
      batch.add(bed(id, 1, "1"));
      batch.add(bed(id, 2, id == 17 ? "-1" : id == 60 ? "'many'" : "2"));
      batch.add(bed(id, 3, "3"));
    }
    List<Answer> answers = offers.deliver(connect(MAPPED), batch).join();
    assertThat(answers.get(17 * 3 + 1).getMessage()).contains("real_bed");
    assertThat(answers.get(60 * 3 + 1).getMessage()).contains("many");
    assertThat(answers)
        .filteredOn(each -> each.getVerdict() != APPLIED)
        .allMatch(each -> each.getToken() == 1)
        .extracting(Answer::getVerdict)
        .containsExactly(REJECTED, GAP, REJECTED, GAP);
    assertThat(server.query("SELECT id FROM beds WHERE bed <> 3 ORDER BY id"))
        .containsExactly("17", "60");
  }

  @Test
  void aDuplicateIsAConflictEvenIfItShowsOnlyAtCommit() {
    server.execute(
        "CREATE TABLE beds (id int PRIMARY KEY, bed int UNIQUE %s)"
            .formatted(server.either("DEFERRABLE INITIALLY DEFERRED", "")));
    assertThat(verdicts(connect(MAPPED), bed(1, 1, "7"), bed(2, 1, "7"), bed(3, 1, "8")))
        .containsExactly(APPLIED, CONFLICT, APPLIED);
    assertThat(server.query("SELECT entity FROM fencepost_fence")).containsOnly("1", "3");
  }

  @Test
  void aTriggersErrorIsARejectionWhateverCodeItMakesUp() {
    Target target = connect("{}");
    offer(target);
    String raise =
        server.either(
            "RAISE 'no b' USING ERRCODE = 'HS001'",
            "SIGNAL SQLSTATE 'HS001' SET MESSAGE_TEXT = 'no b'");
    addTrigger("fencepost_parts", "IF NEW.entity = 'b' THEN " + raise + "; END IF");
    assertThat(offer(target, write("a", 1, 0), write("b", 1, 0)))
        .containsExactly(
            answer(APPLIED, 1), answer(REJECTED, 0).toBuilder().setMessage("no b").build());
  }

  @Test
  void theReadyMadeTableKeepsAnyKeyAndAnyJsonExactly() {
    Target target = connect("{}");
    List<String> keys = List.of("\0", "\1", "\1\2", "\1\3", "a\0b", "a");
    String value =
        "{ \"b\":1e999999, \"b\":\"\\ud800\",\n\"a\":" + "[".repeat(900) + "]".repeat(900) + "} ";
    assertThat(
            verdicts(
                target, keys.stream().map(key -> write(key, 1, 0, value)).toArray(Write[]::new)))
        .containsOnly(APPLIED);
    assertThat(target.page("", 10, true).join())
        .allMatch(row -> row.getValue().toStringUtf8().equals(value))
        .extracting(HeldRow::getEntity)
        .containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void aProcedureRunsOnceForEachUpdateWithItsFieldsBound() {
    String body = "INSERT INTO charges (entity, token, amount, note) VALUES (e, t, a, x)";
    server.execute(
        "CREATE TABLE charges (n SERIAL, entity text, token bigint, amount decimal(8,2), note text)",
        "CREATE PROCEDURE charge(e text, t bigint, a decimal(8,2), x text) "
            + server.either("LANGUAGE sql AS '" + body + "'", body));
    Target target =
        connect(
            "{statements: {write: \"CALL charge(:entity, :token, :value.last.amount,"
                + " CASE WHEN :value.note = '' THEN ':no?' ELSE :value.note END) -- :nor\"}}");
    Write first = write("a", 1, 0, json("{'last':{'amount':12.50},'note':''}"));
    Write second = write("a", 2, 1, "{\"note\":\"'); DROP TABLE charges; --\"}");
    Write bad = write("b", 1, 0, json("{'last':{'amount':'lots'}}"));
    assertThat(
            verdicts(target, first, bad, second, first, of(Write.Kind.RESTORE, write("a", 3, 0))))
        .containsExactly(APPLIED, REJECTED, APPLIED, STALE, REJECTED);
    assertThat(
            server.query(
                "SELECT concat_ws('|', entity, token, amount, note) FROM charges ORDER BY n"))
        .containsExactly("a|1|12.50|:no?", "a|2|'); DROP TABLE charges; --");
    assertThat(target.check().join()).noneMatch(found -> found.getLevel() == Level.PROBLEM);
  }

  private static Write bed(int id, long token, String bed) {
    return write(Integer.toString(id), token, token - 1, json("{'bed':" + bed + "}"));
  }
}
