package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.FAILED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import io.fencepost.targets.jdbc.mariadb.MariaDbRows;
import io.fencepost.targets.jdbc.session.ConnectionPool;
import io.fencepost.targets.jdbc.session.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** An entity's row has exactly the entity's key, whatever the key column's type. */
@ParameterizedClass
@EnumSource(Server.class)
class KeyColumnTest extends OnEachServer {
  private static final String MAPPING =
      "{columns: {table: t, key_column: id, key_prefix: 'p/', fields: {n: ''}}}";

  KeyColumnTest(Server server) {
    super(server);
  }

  @Test
  void keyZeroIsARowLikeAnyOtherWhereTheServerNumbersRows() {
    createTable(server.either("int GENERATED ALWAYS AS IDENTITY", "int AUTO_INCREMENT"));
    Target target = connect(MAPPING);
    assertThat(verdicts(target, write("p/41", 1, 0), write("p/0", 1, 0))).containsOnly(APPLIED);
    assertThat(verdicts(target, write("p/0", 2, 1))).containsOnly(APPLIED);
    assertThat(rows()).containsExactly("0=2", "41=1");
  }

  @Test
  void deletionsAndPagesGoOnAfterTheKeyColumnIsWidenedAndCollatedOtherwise() {
    createTable("varchar(2)");
    Target target = connect(MAPPING);
    offer(target, write("p/a", 1, 0), write("p/a", 2, 1, ""));
    server.execute(
        server.either(
            "ALTER TABLE t ALTER id TYPE varchar(9) COLLATE \"C\"",
            "ALTER TABLE t MODIFY id varchar(9) COLLATE utf8mb4_unicode_ci"));
    assertThat(target.check().join()).anyMatch(it -> it.getDetail().contains("ALTER TABLE"));

    assertThat(verdicts(target, write("p/longer", 1, 0), write("p/longer", 2, 1, "")))
        .as("Verdicts for a wider key")
        .containsOnly(APPLIED);
    assertThat(target.page("", 9, false).join()).hasSize(2);
    assertThat(target.check().join()).noneMatch(it -> it.getDetail().contains("ALTER TABLE"));
  }

  @Test
  void andAfterItGoesFromTextToNumbers() {
    createTable("varchar(9)");
    Target target = connect(MAPPING);
    offer(target, write("p/1", 1, 0), write("p/2", 1, 0), write("p/1", 2, 1, ""));
    server.execute(
        server.either(
            "ALTER TABLE t ALTER id TYPE int USING id::int", "ALTER TABLE t MODIFY id int"));

    assertThat(target.page("", 9, false).join()).hasSize(2);
  }

  @Test
  void andAfterItGoesToADomainOfNumbers() {
    if (server == Server.POSTGRES) {
      createTable("text");
      Target target = connect(MAPPING);
      offer(target, write("p/1", 1, 0), write("p/2", 1, 0), write("p/1", 2, 1, ""));
      server.execute("CREATE DOMAIN nr AS int", "ALTER TABLE t ALTER id TYPE nr USING id::int");

      assertThat(target.page("", 9, false).join()).hasSize(2);
    }
  }

  @Test
  void aRepeatWithoutARowIsJudgedBeforeTheDeletedKeysHaveFollowed() {
    createTable("varchar(9)");
    Target target = connect(MAPPING);
    offer(target, write("p/1", 1, 0), write("p/2", 1, 0), write("p/2", 2, 1, ""));
    server.execute(
        "DELETE FROM t",
        server.either(
            "ALTER TABLE t ALTER id TYPE int USING id::int", "ALTER TABLE t MODIFY id int"));

    assertThat(offer(target, write("p/1", 1, 0), write("p/2", 2, 1)))
        .extracting(Answer::getVerdict, Answer::getHoldsOther)
        .containsExactly(tuple(STALE, false), tuple(STALE, true));
  }

  @Test
  void noPageIsListedWhileTheDeletedKeysAreInAnotherOrder() {
    createTable(server.either("text", "varchar(9) COLLATE utf8mb4_bin"));
    Target target = connect(MAPPING);
    offer(target, write("p/x", 1, 0, ""), write("p/X", 1, 0, ""));
    if (server == Server.POSTGRES) {
      server.execute("CREATE EXTENSION IF NOT EXISTS citext");
    }
    server.execute(
        server.either(
            "ALTER TABLE t ALTER id TYPE citext",
            "ALTER TABLE t MODIFY id varchar(9) COLLATE utf8mb4_general_ci"),
        "INSERT INTO t VALUES ('a', 1), ('B', 1), ('C', 1)");

    assertThatThrownBy(() -> target.page("", 2, false).join()).hasMessageContaining("order");
    assertThat(problemsOf(target)).isEmpty();

    server.execute("DELETE FROM fencepost_fence_deleted WHERE id = 'X'");
    assertThat(entitiesAfter("", connect(MAPPING))).containsExactly("p/a", "p/B", "p/C", "p/x");
  }

  @Test
  void butAWiderColumnKeepsItsOrder() throws SQLException {
    for (List<String> types :
        List.of(
            List.of("int", "bigint"), List.of("varchar(2)", server.either("text", "char(9)")))) {
      server.empty();
      createTable(types.get(0));
      Target target = connect(MAPPING);
      offer(target, write("p/1", 1, 0), write("p/2", 1, 0, ""));
      server.execute(
          server.either("ALTER TABLE t ALTER id TYPE ", "ALTER TABLE t MODIFY id ") + types.get(1));
      try (Connection backup = server.process().connect()) {
        backup.setAutoCommit(false);
        Sql.run(backup, "SELECT * FROM fencepost_fence_deleted");

        assertThat(entitiesAfter("", target)).containsExactly("p/1", "p/2");
      }
      target.close();
    }
  }

  @Test
  void anAlterationThatMetALockIsNotTriedByTheNextBatch() throws SQLException {
    if (server == Server.POSTGRES) {
      createTable("int");
      Target target = connect(MAPPING);
      offer(target, write("p/1", 1, 0), write("p/2", 1, 0));
      server.execute("ALTER TABLE t ALTER id TYPE bigint");
      try (Connection backup = server.process().connect()) {
        backup.setAutoCommit(false);
        Sql.run(backup, "SELECT FROM fencepost_fence_deleted");
        assertThat(verdicts(target, write("p/1", 2, 1, ""))).containsOnly(APPLIED);
        backup.rollback();
      }

      assertThat(verdicts(target, write("p/2", 2, 1, ""))).containsOnly(APPLIED);
      assertThat(target.check().join())
          .as("What is left to alter")
          .anyMatch(it -> it.getDetail().contains("ALTER TABLE"));
    }
  }

  @Test
  void aDeletionWhoseKeyAwaitsTheAlterationIsNotRejected() throws SQLException {
    createTable("int");
    Target target = connect(MAPPING);
    offer(target, write("p/1", 1, 0));
    server.execute(
        server.either("ALTER TABLE t ALTER id TYPE bigint", "ALTER TABLE t MODIFY id bigint"));
    offer(target, write("p/5000000000", 1, 0));
    Write deletion = write("p/5000000000", 2, 1, "");
    try (Connection backup = server.process().connect()) {
      backup.setAutoCommit(false);
      Sql.run(backup, "SELECT 1 FROM fencepost_fence_deleted");
      assertThat(verdicts(target, deletion)).containsExactly(FAILED);
      assertThat(offer(target, deletion.toBuilder().setCommittedUs(1).build()).get(0).getWaits())
          .isTrue();
      backup.rollback();
    }

    assertThat(verdicts(connect(MAPPING), deletion)).containsExactly(APPLIED);
  }

  @Test
  void aRenamedKeyColumnNeedsOnlyItsNewMapping() {
    createTable("int");
    offer(connect(MAPPING), write("p/1", 1, 0), write("p/2", 1, 0), write("p/1", 2, 1, ""));
    server.execute("ALTER TABLE t RENAME COLUMN id TO k");
    Target target = connect(MAPPING.replace("key_column: id", "key_column: k"));

    assertThat(problemsOf(target)).isEmpty();
    assertThat(verdicts(target, write("p/2", 2, 1, ""))).containsOnly(APPLIED);
    assertThat(target.page("", 9, false).join()).hasSize(2);
    target.createTables().join();
  }

  /** The making outlasts the listing's first look at that table, and so meets its second. */
  @Test
  void aListingWaitsForWhoeverIsMakingTheDeletedKeys() throws SQLException {
    if (server == Server.MARIADB) {
      createTable("int");
      Target target = connect(MAPPING);
      offer(target, write("p/1", 1, 0));
      server.execute("DROP TABLE fencepost_fence_deleted");
      String make =
          "CREATE TABLE fencepost_fence_deleted (id int PRIMARY KEY) SELECT GET_LOCK('slow', 600) AS id";
      String held = "SELECT 1 FROM information_schema.processlist WHERE state = 'User lock'";
      CompletableFuture<Void> making;
      String outcome;
      try (Connection brake = server.process().connect()) {
        Sql.run(brake, "DO GET_LOCK('slow', 0)");
        making = CompletableFuture.runAsync(() -> server.execute(make));
        await().atMost(Duration.ofMinutes(2)).until(() -> !server.query(held).isEmpty());

        outcome = target.page("", 9, false).handle((rows, failure) -> "" + failure).join();
      }

      making.join();
      assertThat(outcome).as("The listing's failure").doesNotContain("concurrent DDL");
      assertThat(target.page("", 9, false).join()).hasSize(1);
    }
  }

  @Test
  void soDoesAComparisonOfTheKeyColumnsForWhoeverIsChangingTheMappedTable() throws Exception {
    if (server == Server.MARIADB) {
      server.execute("CREATE TABLE gone (id int PRIMARY KEY)");
      String make = "CREATE TABLE t (id bigint PRIMARY KEY) SELECT GET_LOCK('slow', 600) AS id";
      String held = "SELECT 1 FROM information_schema.processlist WHERE state = 'User lock'";
      CompletableFuture<Void> making;
      try (Connection brake = server.process().connect();
          ConnectionPool pool =
              new ConnectionPool(
                  MariaDb.at(server.process().url()), JdbcOptions.getDefaultInstance(), 1);
          Connection node = pool.borrow()) {
        Sql.run(brake, "DO GET_LOCK('slow', 0)");
        making = CompletableFuture.runAsync(() -> server.execute(make));
        await().atMost(Duration.ofMinutes(2)).until(() -> !server.query(held).isEmpty());
        Sql.run(node, "SET lock_wait_timeout = 1");

        assertThatThrownBy(
                () -> MariaDbRows.alignDeleted(node, new Layout("t", "`id`", List.of(), "gone")))
            .hasMessageContaining("Lock wait timeout");
      }
      making.join();
    }
  }

  @Test
  void theDeletedKeysFollowAsSoonAsAReadOnlyServerIsWritableAgain() throws SQLException {
    createTable("varchar(2)");
    Target target = connect(MAPPING);
    offer(target, write("p/1", 1, 0));
    server.execute("ALTER TABLE t " + server.either("ALTER id TYPE", "MODIFY id") + " varchar(9)");
    makeReadOnly("on");
    try {
      assertThatThrownBy(() -> offer(target, write("p/1", 2, 1, "")))
          .hasMessageContaining("read-only");
    } finally {
      makeReadOnly("off");
    }

    assertThat(verdicts(target, write("p/longer", 1, 0), write("p/longer", 2, 1, "")))
        .as("Verdicts after the maintenance")
        .containsExactly(APPLIED, APPLIED);
  }

  /** PostgreSQL has told its sessions by the time that a new one shows the setting. */
  private void makeReadOnly(String onOrOff) throws SQLException {
    if (server == Server.MARIADB) {
      server.executeAsAdmin("SET GLOBAL read_only = " + onOrOff);
      return;
    }
    server.executeAsAdmin(
        "ALTER SYSTEM SET default_transaction_read_only = " + onOrOff, "SELECT pg_reload_conf()");
    while (!server.query("SHOW default_transaction_read_only").contains(onOrOff)) {
      Thread.onSpinWait();
    }
  }

  @Test
  void aTriggerThatChangesTheKeyOrAFieldMakesARejection() {
    createTable("int");
    String change =
        server.either(
            "IF NEW.id = 1 THEN NEW.id = 7; ELSIF NEW.id = 2 THEN NEW.n = 7; END IF",
            "SET NEW.n = IF(NEW.id = 2, 7, NEW.n), NEW.id = IF(NEW.id = 1, 7, NEW.id)");
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NEW; END'"
              .formatted(change));
    }
    server.execute(
        "CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW "
            + server.either("EXECUTE FUNCTION f()", change));
    assertThat(
            verdicts(connect(MAPPING), write("p/1", 1, 0), write("p/2", 1, 0), write("p/3", 1, 0)))
        .containsExactly(REJECTED, REJECTED, APPLIED);
    assertThat(rows()).containsExactly("3=1");
  }

  /** Pages of one row show that each key is also a sound place to go on from. */
  @Test
  void everyTypeIsRefusedAsAKeyOrEachOfItsValuesIsOneEntity() throws IOException, SQLException {
    Target target = connect(TypeSamples.prepare(server), MAPPING);
    List<String> allowed = new ArrayList<>();
    for (TypeSamples samples : TypeSamples.of(server)) {
      createTable(samples.type(), "");
      String problems = problemsOf(target);
      if (!problems.contains("cannot be mapped")) {
        allowed.add(samples.type());
        createTable(samples.type().replace("COMPRESSED", ""), "UNIQUE");
        assertEachRowIsOneEntity(target, samples);
      }
    }
    assertThat(allowed)
        .contains("bigint", "uuid", "char(4)", server.either("short", "varbinary(8)"));
    assertThat(allowed).noneMatch(type -> type.matches("(enum|set|year|bit|float|real|date).*"));
  }

  @Test
  void aKeyThatTheColumnWouldChangeIsRejectedAndHasNoRow() {
    createTable(server.either("varchar(3)", "varchar(3) CHARACTER SET latin1"));
    Target target = connect(MAPPING);
    offer(target, write("p/abc", 1, 0), write("p/?", 1, 0));
    List<String> others = List.of("p/abc ", "p/abcd", "p/a\0", server.either("p/😀😀😀😀", "p/😀"));
    for (String other : others) {
      assertThat(verdicts(target, write(other, 2, 0))).as(other).containsExactly(REJECTED);
    }
    assertThat(target.read(others, true).join()).allMatch(row -> row.getValue().isEmpty());
    assertThat(rows()).containsExactly("?=1", "abc=1");
  }

  @Test
  void aKeyThatIsNotUnicodeStopsTheListingAndIsNotSkipped() {
    if (server == Server.MARIADB) {
      createTable("varchar(3) CHARACTER SET cp1251");
      server.execute("INSERT INTO t VALUES (x'98', 1), ('?', 2)");
      assertThatThrownBy(() -> connect(MAPPING).page("", 9, true).join())
          .hasMessageContaining("Correct that row");
    }
  }

  @Test
  void noPageEndsWithTheEmptyKeyFromWhichTheListingWouldBeginAgain() {
    createTable("varchar(8)");
    server.execute("INSERT INTO t VALUES ('', 1)");
    Target target = connect(MAPPING.replace("'p/'", "''"));

    assertThatThrownBy(() -> entitiesAfter("", target)).hasMessageContaining("Correct that row");
    server.execute("INSERT INTO t VALUES ('a', 1)");
    assertThat(entitiesAfter("", target)).containsExactly("", "a");
  }

  /** The server may sort such a column as if it were padded, and compares it as if it were not. */
  @Test
  void noKeyOfAColumnWithoutPaddingIsSkipped() {
    if (server == Server.MARIADB) {
      for (String collation :
          server.query(
              "SELECT collation_name FROM information_schema.collations"
                  + " WHERE collation_name RLIKE '^(utf8mb4|latin1|sjis|utf16)_.*nopad'")) {
        assertNoKeyIsSkipped("char(4) COLLATE " + collation);
        assertNoKeyIsSkipped("varchar(4) COLLATE " + collation);
      }
    }
  }

  private void assertNoKeyIsSkipped(String keyType) {
    server.execute("DROP TABLE IF EXISTS fencepost_fence, fencepost_fence_deleted");
    createTable(keyType);
    server.execute("INSERT INTO t VALUES ('a', 1), ('a\tb', 1), ('b', 1)");
    Target target = connect(MAPPING);
    offer(target, write("p/a\t", 1, 0));
    offer(target, write("p/a\t", 2, 1, ""));
    List<String> listed = new ArrayList<>();
    List<HeldRow> page = target.page("", 1, true).join();
    while (!page.isEmpty() && listed.size() < 9) {
      listed.add(page.get(0).getEntity() + "=" + page.get(0).getValue().toStringUtf8());
      page = target.page(page.get(0).getEntity(), 1, true).join();
    }
    target.close();
    assertThat(listed)
        .as("the rows under %s", keyType)
        .containsExactlyInAnyOrder("p/a=1", "p/a\t=", "p/a\tb=1", "p/b=1");
  }

  @Test
  void norDoesAPageOnWhichAnotherKeySortsBeforeTheEmptyOne() {
    if (server == Server.MARIADB) {
      createTable("varchar(8) COLLATE utf8mb4_bin");
      server.execute("INSERT INTO t VALUES ('', 1), (x'09', 1)");
      Target target = connect(MAPPING.replace("'p/'", "''"));

      assertThatThrownBy(() -> entitiesAfter("", target)).hasMessageContaining("Correct that row");
      server.execute("INSERT INTO t VALUES ('a', 1)");
      assertThat(entitiesAfter("", target)).containsExactly("\t", "", "a");
    }
  }

  private static List<String> entitiesAfter(String entity, Target target) {
    return Lists.transform(target.page(entity, 4_096, false).join(), HeldRow::getEntity);
  }

  private void assertEachRowIsOneEntity(Target target, TypeSamples samples) {
    server.execute("DROP TABLE IF EXISTS fencepost_fence, fencepost_fence_deleted");
    for (String value : samples.values()) {
      // These are no keys: too long, or not Unicode.
      if (!value.matches("repeat.*|x'(00|eda080|8790|ed40|d800)'")) {
        server.execute(
            server
                .either(
                    "INSERT INTO t VALUES (%s, 0) ON CONFLICT DO NOTHING",
                    "INSERT IGNORE INTO t VALUES (%s, 0)")
                .formatted(value));
      }
    }
    List<String> before = keys();
    List<Write> writes = new ArrayList<>();
    for (List<HeldRow> page = target.page("", 1, true).join(); !page.isEmpty(); ) {
      assertThat(page.get(0).getValue().toStringUtf8()).as(samples.type()).isEqualTo("0");
      writes.add(write(page.get(0).getEntity(), 1, 0));
      assertThat(writes).as(samples.type()).doesNotHaveDuplicates();
      page = target.page(page.get(0).getEntity(), 1, true).join();
    }
    server.execute("DELETE FROM t");
    assertThat(Offers.whole(target, writes)).allMatch(answer -> answer.getVerdict() == APPLIED);
    assertThat(keys()).as(samples.type()).isEqualTo(before);
  }

  private void createTable(String keyType) {
    createTable(keyType, "PRIMARY KEY");
  }

  private void createTable(String keyType, String index) {
    server.execute(
        "DROP TABLE IF EXISTS t", "CREATE TABLE t (id %s %s, n int)".formatted(keyType, index));
  }

  private List<String> keys() {
    return server.query(
        "SELECT %s FROM t ORDER BY 1".formatted(server.either("id::text", "HEX(CONCAT(id))")));
  }

  private List<String> rows() {
    return server.query("SELECT concat(id, '=', n) FROM t ORDER BY id");
  }
}
