package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.Usage;
import io.fencepost.targets.jdbc.mariadb.MariaDbFence;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables as commit cffc0f2 made them. Commit 37e73a2e added the one for given-up tokens. */
@ParameterizedClass
@EnumSource(Server.class)
class MigrationTest extends OnEachServer {
  private static final String MAPPED = "{columns: {table: t, key_column: id, fields: {v: ''}}}";

  MigrationTest(Server server) {
    super(server);
  }

  @BeforeEach
  void makeEarlierTables() {
    server.execute(
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "CREATE TABLE fencepost_fence_deleted (id int PRIMARY KEY)",
        fence("fencepost_fence", ""),
        fence(
            "fencepost_parts",
            server.either(
                ", value json", ", value LONGTEXT CHARACTER SET utf8mb4 COLLATE utf8mb4_bin")));
    if (server == Server.MARIADB) {
      server.execute(
          MariaDbFence.defineSync("fencepost_fence_sync"),
          MariaDbFence.defineSync("fencepost_parts_sync"));
    }
    for (int id = 1; id <= 4; id++) {
      server.execute(
          "INSERT INTO t VALUES (%d, 5)".formatted(id),
          "INSERT INTO fencepost_fence VALUES ('%d', 5)".formatted(id),
          "INSERT INTO fencepost_parts VALUES ('%d', 5, '5')".formatted(id));
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "false, true"})
  void nodesMigrateThemSideBySideAndLoseNothing(boolean mapped, boolean hasGivenUp) {
    if (hasGivenUp) {
      server.execute(
          fence("fencepost_parts_given_up", ""),
          "INSERT INTO fencepost_parts_given_up VALUES ('9', 3)");
    }
    Target target = connectAs(server.process().url(), mapped);
    List<HeldRow> before = target.page("", 9, true).join();
    assertThat(before).extracting(HeldRow::getSince).containsOnly(HeldRow.Since.UNRECORDED);

    List<CompletableFuture<List<Answer>>> calls =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                id ->
                    Offers.deliverFirst(
                        connectAs(server.process().url(), mapped), write("" + id, 6, 5)))
            .toList();

    calls.forEach(it -> assertThat(it.join().get(0).getVerdict()).isEqualTo(APPLIED));
    assertThat(target.page("3", 9, true).join()).isEqualTo(before.subList(3, before.size()));
    server.execute("UPDATE t SET v = 0", "UPDATE fencepost_parts SET value = '0'");
    assertThat(verdicts(target, write("1", 7, 6))).containsExactly(ROW_CHANGED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAccountThatMayNotIsToldWhatToHaveRun(boolean mapped) throws SQLException {
    String name = "clerk_" + mapped;
    String user = server.either(name, name + "@'127.%'");
    String grant = "GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO " + user.replace("%", "%%");
    server.executeAsAdmin(
        "CREATE USER " + user + server.either(" PASSWORD ", " IDENTIFIED BY ") + "'secret'",
        server.either("GRANT USAGE ON SCHEMA public TO " + user, grant.formatted("hospital.*")),
        grant.formatted(server.either("ALL TABLES IN SCHEMA public", "t")));
    Target target = connectAs(server.process().url(name) + "&password=secret", mapped);

    String told = statementIn(catchThrowable(() -> offer(target, write("1", 6, 5))).toString());

    assertThat(catchThrowable(() -> offer(target))).hasMessageContaining(told);
    assertThat(target.check().join())
        .extracting(Finding::getDetail)
        .anyMatch(it -> it.contains(told));
    assertThat(target.read(List.of("1"), true).join().get(0).getToken()).isEqualTo(5);
    server.execute(told);
    server.executeAsAdmin(grant.formatted(mapped ? "t" : "fencepost_parts_applied"));
    assertThat(verdicts(target, write("1", 6, 5))).containsExactly(APPLIED);
    assertThat(target.check().join())
        .extracting(Finding::getDetail)
        .noneMatch(it -> it.contains(told));
  }

  private static String statementIn(String message) {
    assertThat(message).containsPattern("run this[^:]*: (ALTER|CREATE) TABLE");
    return message.replaceFirst(".*run this[^:]*: ([^;]*);.*", "$1");
  }

  private String fence(String name, String value) {
    String key = server.either("text COLLATE \"C\"", "VARBINARY(512)");
    return "CREATE TABLE %s (entity %s PRIMARY KEY, token bigint NOT NULL%s)"
        .formatted(name, key, value);
  }

  private Target connectAs(String url, boolean mapped) {
    return closeLater(
        Targets.connect(Server.database(url, mapped ? MAPPED : "{}"), () -> Usage.USED));
  }
}
