package io.fencepost.targets.jdbc.session;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.OnEachServer;
import io.fencepost.targets.jdbc.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.SimpleTimeZone;
import java.util.TimeZone;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class LoginsTest extends OnEachServer {
  private final AtomicLong nanos = new AtomicLong();
  private Path file;

  LoginsTest(Server server) {
    super(server);
  }

  @BeforeEach
  void makeAccount(@TempDir Path folder) throws IOException, SQLException {
    file = Files.writeString(folder.resolve("password"), "first");
    server.executeAsAdmin("DROP USER IF EXISTS doorman", "CREATE USER doorman");
    if (server == Server.MARIADB) {
      server.executeAsAdmin("GRANT SELECT ON hospital.* TO doorman");
    }
    setOnServer("first");
  }

  @Test
  void eachNewConnectionReadsThePasswordsFile() throws IOException, SQLException {
    try (ConnectionPool pool = new ConnectionPool(dialect(), options(), 2);
        Connection unused = pool.borrow()) {
      setOnServer("second");
      Files.writeString(file, "second");
      try (Connection another = pool.borrow()) {
        assertThat(Sql.ask(another, "SELECT current_user")).startsWith("doorman");
      }
    }
  }

  @Test
  void aRefusedPasswordRestsLongerEachTimeUnlessItsFileIsSavedAgain() throws Exception {
    Logins logins = newLogins();
    setOnServer("second");
    assertThatThrownBy(logins::next).hasMessageContaining("next try 30 s after");
    nanos.addAndGet(Logins.FIRST_REST.toNanos());
    assertThatThrownBy(logins::next).hasMessageContaining("next try 120 s after");

    setOnServer("first");
    nanos.addAndGet(Logins.FIRST_REST.toNanos());
    assertThatThrownBy(logins::next, "A try that would now succeed").hasMessageContaining("120 s");

    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    logins.next().connection().close();
  }

  @Test
  void aRefusedPasswordRestsAStepLongerWhileAPeerTriesItsOwn() throws Exception {
    Logins logins = newLogins();
    setOnServer("second");
    assertThatThrownBy(logins::next).hasMessageContaining("next try");
    assertThat(logins.turn.isRefused()).isTrue();

    setOnServer("first");
    logins.turn.leaveToPeer(true);
    nanos.addAndGet(3 * Logins.FIRST_REST.toNanos());
    assertThatThrownBy(logins::next, "A try that would now succeed")
        .hasMessageContaining("next try");

    nanos.addAndGet(Logins.FIRST_REST.toNanos());
    logins.next().connection().close();
    assertThat(logins.turn.isRefused()).isFalse();
  }

  private Logins newLogins() {
    return new Logins(
        dialect(),
        options(),
        new Ticker() {
          @Override
          public long read() {
            return nanos.get();
          }
        });
  }

  @Test
  void manyCallsAtOnceMakeOneRefusedLogin() throws SQLException {
    if (server == Server.MARIADB) {
      setOnServer("second");
      long before = refusals();
      Target target = connect(server.process().url("doorman"), "{password_file: '" + file + "'}");
      for (int round = 0; round < 3; round++) {
        Stream.generate(target::check).limit(8).toList().forEach(call -> call.join());
      }
      assertThat(refusals() - before).as("the refused logins").isEqualTo(1);
    }
  }

  @Test
  void aTimeZoneThatTheServerLacksKeepsNoNodeOut() {
    TimeZone own = TimeZone.getDefault();
    TimeZone.setDefault(new SimpleTimeZone(0, "Old/Name"));
    try {
      assertThat(verdicts(connect("{}"), write("a", 1, 0))).containsExactly(APPLIED);
    } finally {
      TimeZone.setDefault(own);
    }
  }

  private long refusals() {
    return Long.parseLong(
        server
            .query(
                "SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'ACCESS_DENIED_ERRORS'")
            .get(0));
  }

  private void setOnServer(String password) throws SQLException {
    server.executeAsAdmin(
        "ALTER USER doorman %s '%s'"
            .formatted(server.either("PASSWORD", "IDENTIFIED BY"), password));
  }

  private Dialect dialect() {
    return server.dialect(server.process().url("doorman"));
  }

  private JdbcOptions options() {
    return JdbcOptions.newBuilder().setPasswordFile(file.toString()).build();
  }
}
