package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.targets.TargetConformance.first;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.OnEachServer;
import io.fencepost.targets.jdbc.Server;
import io.fencepost.targets.jdbc.session.Sql;
import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A key that a database's encoding lacks holds up nothing else. */
class PostgresEncodingTest extends OnEachServer {
  private static final String ODD = "Wałęsa 😀";

  PostgresEncodingTest() {
    super(Server.POSTGRES);
  }

  @AfterEach
  void dropDatabase() throws SQLException {
    server.executeAsAdmin("DROP DATABASE IF EXISTS legacy WITH (FORCE)");
  }

  @Test
  void theFenceHoldsAnyKey() throws SQLException {
    Target target = connect(create("LATIN1"), "{}");
    List<String> entities = List.of(ODD, "Müller", "\1\4000142");

    for (String entity : entities) {
      assertThat(verdicts(target, write(entity, 1, 0), write(entity, 2, 1))).containsOnly(APPLIED);
    }
    assertThat(target.read(entities, true).join()).extracting(HeldRow::getToken).containsOnly(2L);
    assertThat(target.page("", 10, true).join())
        .extracting(HeldRow::getEntity)
        .containsExactlyInAnyOrderElementsOf(entities);
  }

  @Test
  void aKeyThatAMappedTableCannotHoldHasNoRowAndCanBeGivenUp() throws SQLException {
    String url = create("LATIN1");
    try (Connection connection = DriverManager.getConnection(url)) {
      Sql.run(connection, "CREATE TABLE t (id text PRIMARY KEY, v int)");
    }
    Target target = connect(url, "{columns: {table: t, key_column: id, fields: {v: v}}}");
    Write odd = first(write(ODD, 1, 0, "{}"));

    assertThat(verdicts(target, odd, write("Müller", 1, 0, "{}")))
        .containsExactly(REJECTED, APPLIED);
    assertThat(verdicts(target, of(Write.Kind.TOKEN_ONLY, odd))).containsExactly(APPLIED);
    assertThat(target.read(List.of(ODD, "Müller"), true).join())
        .extracting(row -> row.getValue().isEmpty())
        .containsExactly(true, false);
  }

  /** A key that was spelled in another way than before would lose its token. */
  @Test
  void javaAndTheServerAgreeOnEachKnownEncoding() throws SQLException {
    server.execute(
        """
        CREATE FUNCTION letter(byte int, encoding name) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
          RETURN ascii(convert_from(set_byte('0', 0, byte), encoding));
        EXCEPTION WHEN data_exception THEN RETURN NULL; END $$""");
    List<String> encodings =
        server.query(
            """
            SELECT name FROM generate_series(1, 34) AS n, pg_encoding_to_char(n) AS name
            WHERE pg_encoding_max_length(n) = 1""");

    assertThat(encodings).contains("LATIN1", "WIN1252", "KOI8U");
    for (String encoding : encodings) {
      PostgresEncoding.named(encoding)
          .map(Charset::newEncoder)
          .ifPresent(
              java ->
                  assertThat(lettersOf(java))
                      .as(encoding)
                      .containsExactlyElementsOf(
                          server.query(
                              "SELECT n FROM generate_series(1, 255) AS byte, letter(byte, ?::name) AS n WHERE n > 0 ORDER BY n",
                              encoding)));
    }
    assertThat(PostgresEncoding.named("WIN1252")).isPresent();
  }

  @Test
  void anEncodingThatIsNotKnownIsAProblem() throws SQLException {
    assertThat(problemsOf(connect(create("EUC_JP"), "{}"))).contains("Use UTF8");
  }

  private static List<String> lettersOf(CharsetEncoder encoder) {
    return IntStream.rangeClosed(1, Character.MAX_VALUE)
        .filter(it -> encoder.canEncode((char) it))
        .mapToObj(Integer::toString)
        .toList();
  }

  private String create(String encoding) throws SQLException {
    server.executeAsAdmin(
        "CREATE DATABASE legacy OWNER fencepost ENCODING '%s' LOCALE 'C' TEMPLATE template0"
            .formatted(encoding));
    return server.process().url().replace("/hospital", "/legacy");
  }
}
