package io.fencepost.targets.jdbc.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.OnEachServer;
import io.fencepost.targets.jdbc.Server;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CredentialsTest {
  @TempDir Path folder;

  @Test
  void aPasswordGoesOnlyToTheHostsThatAreListedBesideIt() throws Exception {
    Path file = Files.writeString(folder.resolve("lab"), "secret\n");
    Files.writeString(folder.resolve("lab.hosts"), "lab-db:5432\nspare\n");
    Map<String, String> environment = Map.of("LAB", "secret", "LAB_HOSTS", "lab-db:5432,spare");
    for (JdbcOptions options :
        List.of(inFile(file), JdbcOptions.newBuilder().setPasswordEnv("LAB").build())) {
      assertThat(password("lab-db,spare:1", options, environment)).isEqualTo("secret");
      for (String hosts : List.of("thief", "lab-db,thief", "lab-db:1", "127.0.0.1")) {
        assertThatThrownBy(() -> password(hosts, options, environment))
            .hasMessageContaining("is not for");
      }
    }
  }

  @Test
  void withoutAListItDoesNotLeaveTheMachine() throws Exception {
    JdbcOptions options = inFile(Files.writeString(folder.resolve("lab"), "secret"));

    assertThat(password("localhost,127.0.0.2:1,[::1]", options, Map.of())).isEqualTo("secret");
    for (String host : List.of("lab-db", "127.0.0.1.thief", "127.0.0.256")) {
      assertThatThrownBy(() -> password(host, options, Map.of())).hasMessageContaining("lab.hosts");
    }
  }

  @Test
  void onlySmallOrdinaryFilesAreRead() throws IOException {
    Path large = Files.write(folder.resolve("large"), new byte[(1 << 20) + 1]);
    Path endless = Files.createSymbolicLink(folder.resolve("endless"), Path.of("/dev/zero"));
    String url = "jdbc:postgresql://127.0.0.1:1/lab";
    for (Path file : List.of(large, endless, folder)) {
      try (Target certificate = Server.connect(url + "?sslrootcert=" + file, "{}");
          Target password = Server.connect(url, "{password_file: '" + file + "'}")) {
        assertThat(OnEachServer.problemsOf(certificate)).contains("ordinary file");
        assertThat(OnEachServer.problemsOf(password)).contains("ordinary file");
      }
    }
  }

  @Test
  void aFileInAnotherEncodingIsCalledSo() throws IOException {
    for (Charset encoding : List.of(StandardCharsets.UTF_16, StandardCharsets.UTF_16LE)) {
      JdbcOptions options = inFile(Files.writeString(folder.resolve("lab"), "secret", encoding));
      assertThatThrownBy(() -> password("localhost", options, Map.of()))
          .hasMessageContaining("UTF-8");
    }
  }

  @Test
  void blankLinesAfterAPasswordAreNoPartOfIt() throws Exception {
    JdbcOptions options = inFile(Files.writeString(folder.resolve("lab"), "secret \r\n  \n"));

    assertThat(password("localhost", options, Map.of())).isEqualTo("secret ");
  }

  private static JdbcOptions inFile(Path file) {
    return JdbcOptions.newBuilder().setPasswordFile(file.toString()).build();
  }

  private static String password(String hosts, JdbcOptions options, Map<String, String> environment)
      throws SQLException {
    return new Credentials("jdbc:postgresql://" + hosts + "/lab", options, environment::get)
        .password();
  }
}
