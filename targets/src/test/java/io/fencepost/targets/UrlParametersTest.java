package io.fencepost.targets;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fencepost.protocol.Database;
import io.fencepost.targets.DriverParameters.Known;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mariadb.jdbc.Configuration;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.jdbc.SslMode;

/** A URL holds only what its driver heeds. */
class UrlParametersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          postgresql | sslMode=verify-full                   | Spell it sslmode
          postgresql | currentschema=north                   | Spell it currentSchema
          postgresql | channelbinding=require                | Spell it channelBinding
          postgresql | requireauth=scram-sha-256             | Spell it requireAuth
          postgresql | useSSL=true                           | would ignore
          postgresql | sessionVariables=time_zone=UTC        | would ignore
          postgresql | ssl=1                                 | true or false
          postgresql | sslNegotiation=DIRECT                 | postgres or direct
          postgresql | ssl=true&sslmode=prefer               | contradict
          postgresql | sslmode=verify-full&sslmode=disable   | twice
          postgresql | currentSchema=a&currentSchema=b       | twice
          postgresql | sslmode=require&sslrootcert=/ca       | would not use
          postgresql | sslmode=disable&sslcert=/me           | would not use
          postgresql | ApplicationName=a;sslmode=verify-full | put & between
          postgresql | tcpKeepAlive=true?sslmode=verify-full | true or false
          mariadb    | ssl=true                              | would ignore
          mariadb    | usessl=true                           | Spell it useSSL
          mariadb    | useSSL=TRUE                           | small letters
          mariadb    | sslMode=                              | disable, trust
          mariadb    | sslMode=verify-full&SSLMODE=disable   | twice
          mariadb    | sslMode=trust&serverSslCert=/ca       | would not use
          mariadb    | keyStore=/me                          | would not use
          mysql      | sslMode=verify-full&sslcert=/me       | would ignore
          mysql      | currentSchema=north                   | would ignore
          """)
  void oneThatWouldMisdirectOrExposeDataOpensButConnectsToNothing(
      String kind, String parameters, String why) {
    Database listed = DatabaseSpec.checked(database(kind, parameters));

    assertRefusedAsNew(listed, why);
    assertThat(ConnectionPolicy.DEFAULT.refusal(listed).orElse("")).contains(why, "database set");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          postgresql | sslMode=disable                          | Spell it sslmode
          postgresql | useCompression=true                      | would ignore
          postgresql | tcpKeepAlive=yes                         | true or false
          postgresql | ssl=false&sslmode=require                | contradict
          postgresql | options=-c%20lock_timeout%3D0            | sets lock_timeout
          postgresql | options=-cwork_mem=1MB+--Statement-Timeout=0 | sets statement_timeout
          mariadb    | retriesAllDown=3                         | would ignore
          mariadb    | loginTimeout=3                           | would ignore
          mariadb    | sessionVariables=a=1,lock_wait_timeout=9 | sets lock_wait_timeout
          """)
  void aHarmlessFlawIsRefusedButLeavesAListedDatabaseUp(
      String kind, String parameters, String why) {
    assertRefusedAsNew(database(kind, parameters), why);
    assertThat(ConnectionPolicy.DEFAULT.refusal(database(kind, parameters))).isEmpty();
  }

  @Test
  void theUserOfTheOptionsIsNotOverruled() {
    Database.Builder database = database("postgresql", "user=a%40b").toBuilder();

    DatabaseSpec.checkedAsNew(database.setJdbc(DatabaseSpec.options("{user: 'a@b'}")).build());
    assertRefusedAsNew(database.setJdbc(DatabaseSpec.options("{user: c}")).build(), "another user");
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void theDriverInsistsOnTlsWheneverAUrlThatAsksForItIsPassed(String kind) throws SQLException {
    List<String> demands =
        spellings("true", "TRUE", "1", "yes", "on", "", "require", "REQUIRED", "verify-full");
    List<String> others = new ArrayList<>(spellings("false", "0", "disable", "prefer"));
    others.add("user=me");
    int passed = 0;
    for (String demand : demands) {
      for (String other : others) {
        for (String both : List.of(demand + "&" + other, other + "&" + demand)) {
          String url = database(kind, both).getAddress();
          if (JdbcAddress.parse(url).flaw().isEmpty()) {
            passed++;
            assertThat(insistsOnTls(url)).as(url).isTrue();
          }
        }
      }
    }
    assertThat(passed).isPositive();
  }

  @Test
  void eachDriverKnowsEveryNameThatItIsGiven() throws SQLException {
    assertThat(DriverParameters.POSTGRES.all())
        .allMatch(it -> Optional.ofNullable(PGProperty.forName(it.name())).isPresent());
    var described =
        new org.mariadb.jdbc.Driver().getPropertyInfo("jdbc:mariadb://db/lab", new Properties());
    assertThat(DriverParameters.MARIADB.all().stream().map(Known::name))
        .filteredOn(name -> !name.equalsIgnoreCase("useSSL"))
        .isSubsetOf(Stream.of(described).map(it -> it.name).toList());
  }

  private static List<String> spellings(String... values) {
    return Stream.of("ssl", "SSL", "useSSL", "useSsl", "usessl", "sslmode", "sslMode")
        .flatMap(name -> Stream.of(values).map(value -> name + "=" + value))
        .toList();
  }

  private static boolean insistsOnTls(String url) throws SQLException {
    return url.startsWith("jdbc:postgresql")
        ? SslMode.of(requireNonNull(Driver.parseURL(url, null))).requireEncryption()
        : Configuration.parse(url).sslMode() != org.mariadb.jdbc.export.SslMode.DISABLE;
  }

  private static void assertRefusedAsNew(Database database, String why) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DatabaseSpec.checkedAsNew(database))
        .withMessageContaining(why);
  }

  private static Database database(String kind, String parameters) {
    return DatabaseSpec.parse("lab=jdbc:%s://db/lab?%s".formatted(kind, parameters));
  }
}
