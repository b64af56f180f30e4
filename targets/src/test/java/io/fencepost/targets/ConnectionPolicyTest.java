package io.fencepost.targets;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Database;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionPolicyTest {
  private static final ConnectionPolicy POLICY =
      new ConnectionPolicy(
          Optional.of(Path.of("/etc/passwords")),
          Set.of("LAB"),
          AllowedHosts.of(List.of("db", "*.ward.example", "10.0.0.7:5432", "[::1]")));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          jdbc:postgresql://DB:1/lab?user=a&sslmode=verify-full   | {password_file: "/etc/passwords/lab"}
          jdbc:postgresql://a.ward.example,10.0.0.7/lab           | {password_env: "LAB"}
          jdbc:postgresql://db/lab?ssl&sslrootcert=/etc/passwords/ca | {}
          jdbc:mariadb://db/lab?sessionVariables=a=1,b='(c)';d=ON | {}
          jdbc:mariadb://[::1]/lab?useSSL&keyStore=/etc/passwords/a.p12 | {}
          db:7500+b.ward.example:7500                             | {}
          """)
  void allowsWhatTheConfigFileNames(String address, String options) {
    assertThat(POLICY.refusal(database(address, options))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          jdbc:postgresql://db/lab                  | {password_file: "/etc/shadow"}              | password_folder
          jdbc:postgresql://db/lab                  | {password_file: "/etc/passwords/../shadow"} | password_folder
          jdbc:postgresql://db/lab                  | {password_file: "/etc/passwords-old/lab"}   | password_folder
          jdbc:postgresql://db/lab                  | {password_env: "CLOUD_KEY"}                 | password_variables
          jdbc:postgresql://db/lab?sslkey=/etc/key  | {} | password_folder
          jdbc:postgresql://db/l?sslkey=/etc/passwords/%2e%2e/key | {} | without escapes
          jdbc:postgresql://db/l?ssl&sslrootcert=/dev/zero | {} | password_folder
          jdbc:mariadb://db/l?useSSL&serverSslCert=/dev/zero | {} | password_folder
          jdbc:mariadb://db/l?sessionVariables=a=wipe() | {} | a number, a word
          jdbc:mariadb://db/l?sessionVariables=@@global.read_only=1 | {} | a number, a word
          jdbc:postgresql://thief/lab               | {} | thief:5432 is not among the allowed_hosts
          jdbc:postgresql://db,thief/lab            | {} | allowed_hosts
          jdbc:postgresql://db.thief/lab            | {} | allowed_hosts
          jdbc:postgresql://notward.example/lab     | {} | allowed_hosts
          jdbc:postgresql://10.0.0.7:22/lab         | {} | allowed_hosts
          jdbc:mariadb://10.0.0.7/lab               | {} | 10.0.0.7:3306
          db:7500+thief:7500                        | {} | allowed_hosts
          jdbc:postgresql://db/lab?PGHOST=thief     | {} | parameter 'pghost'
          jdbc:postgresql://db/lab?host=thief       | {} | parameter 'host'
          jdbc:postgresql://db/lab?service=other    | {} | parameter 'service'
          jdbc:mariadb://db/lab?localSocket=/run/a  | {} | parameter 'localsocket'
          jdbc:mariadb://db/lab?initSql=DO 1        | {} | parameter 'initsql'
          jdbc:mariadb://db/lab?connectExecutor=a.B | {} | parameter 'connectexecutor'
          jdbc:mariadb://db/lab?permitRedirect      | {} | parameter 'permitredirect'
          jdbc:mariadb://db/l?trustStore=http://thief/ | {} | whole path
          jdbc:mariadb://address=(host=thief)(x=.ward.example/lab | {} | Write each host
          """)
  void refusesEveryOtherWayToAFileOrAHost(String address, String options, String reason) {
    assertThat(POLICY.refusal(database(address, options))).get().asString().contains(reason);
  }

  @Test
  void anAddressThatGrpcCannotUseIsAnOutage() {
    Database odd = Database.newBuilder().setName("odd").setAddress("a%b:1").build();

    assertThat(ConnectionPolicy.DEFAULT.connect(odd, () -> Usage.NEW).apply(List.of()))
        .isCompletedExceptionally();
  }

  @Test
  void withoutAFolderNoFileIsRead() {
    Database lab = database("jdbc:postgresql://db/lab", "{password_file: \"/etc/passwords/lab\"}");

    assertThat(ConnectionPolicy.DEFAULT.connect(lab, () -> Usage.NEW).apply(List.of()))
        .isCompletedExceptionally();
    assertThat(ConnectionPolicy.DEFAULT.refusal(lab))
        .get()
        .asString()
        .contains("names no password_folder");
  }

  private static Database database(String address, String options) {
    return Database.newBuilder().setAddress(address).setJdbc(DatabaseSpec.options(options)).build();
  }
}
