package io.fencepost.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseSpecTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lab=jdbc:postgresql://db/lab?user=me&password=hunter2",
        "lab=jdbc:postgresql://db/lab?sslpassword=hunter2",
        "lab=jdbc:mariadb://db/lab?PASSWORD=hunter2",
        "lab=jdbc:mysql://me:hunter2@db/lab",
        "lab=jdbc:mysql://address=(host=db)(password=hunter2)/lab",
        "lab=jdbc:oracle:thin:me/hunter2@db",
        "lab=postgres://me:hunter2@db/lab",
        "postgres://me:hunter2@db/lab?a=b",
        "jdbc:postgresql://db/lab?password=hunter2"
      })
  void aPasswordInAnAddressIsRefusedAndNotQuoted(String spec) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DatabaseSpec.checked(DatabaseSpec.parse(spec)))
        .withMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"password\": \"hunter2\"}",
        "{\"password_file\": \"hunter2\"}",
        "{\"password_env\": \"hunter2!\"}",
        "{\"password_file\": \"/a\", \"password_env\": \"B\"}",
        "{\"conections\": 2}",
        "{\"connections\": 1000}",
        "{\"columns\": {\"table\": \"patients\"}}",
        "{\"statements\": {}}",
        "{\"fence_table\": \"a.b.c.d; drop\"}",
        "hunter2",
        "[]"
      })
  void optionsThatCouldNotWorkAreRefused(String json) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DatabaseSpec.checked(described("jdbc:postgresql://db/lab", json)))
        .withMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://db/lab?socketFactory=a.B&socketFactoryArg=c",
        "jdbc:postgresql://db/lab?user=me&sslhostnameverifier=a.B",
        "jdbc:postgresql://db/lab?authenticationPluginClassName=a.B",
        "jdbc:mariadb://db/lab?ALLOWLOCALINFILE",
        "jdbc:mariadb://address=(host=db)(socketFactory=a.B)/lab"
      })
  void aUrlThatWouldLoadCodeOrShareFilesIsRefused(String url) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DatabaseSpec.checked(DatabaseSpec.parse("lab=" + url)))
        .withMessageContaining("load code or share files");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://me:hunter2/x@db/lab",
        "jdbc:postgresql://me:12/hunter2@db/lab",
        "jdbc:postgresql://me:/hunter2@db/lab",
        "jdbc:mariadb://me:12/x?hunter2@db/lab",
        "jdbc:mariadb://me:12/x?hunter2=a&b@db/lab",
        "jdbc:mariadb://db/lab?pass=hunter2"
      })
  void aPasswordOfAnyShapeIsRefusedInANewUrlButDoesNotSpoilAnOldCharter(String url) {
    Database database = DatabaseSpec.checked(DatabaseSpec.parse("lab=" + url));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> DatabaseSpec.checkedAsNew(database))
        .withMessageNotContaining("hunter2");
  }

  @Test
  void aUserMayHaveAnAtSign() {
    DatabaseSpec.checkedAsNew(DatabaseSpec.parse("lab=jdbc:postgresql://db/lab?user=me@ward"));
  }

  @Test
  void aHostDatabaseOrUserMayBeCalledAnything() {
    DatabaseSpec.checked(DatabaseSpec.parse("lab=jdbc:postgresql://factory/factory?user=factory"));
  }

  @Test
  void optionsAreReadAsTheyArePrinted() {
    JdbcOptions options =
        read(
            """
            {"user": "me", "password_env": "LAB", "columns":
              {"table": "patients", "key_column": "id", "fields": {"ward": "/stay/ward"}}}
            """);

    assertThat(options.getColumns().getFieldsMap()).containsEntry("ward", "/stay/ward");
    assertThat(read(DatabaseSpec.toJson(options))).isEqualTo(options);
  }

  @Test
  void optionsWithAStrayBraceOrARepeatedNameAreRefused() {
    assertThatThrownBy(() -> read("{\"user\": \"me\"}, \"columns\": {}}"))
        .hasMessageContaining("closing brace too many");
    assertThatThrownBy(
            () -> read("{\"columns\": {\"fields\": {\"dose\": \"mg\", \"dose\": \"ml\"}}}"))
        .hasMessageContaining("Duplicate field 'dose'");
  }

  @Test
  void aFenceTableIsKnownUnderItsUsualSpellings() {
    List<String> fences = fences("jdbc:postgresql://DB/lab", "{}");

    assertThat(
            fences(
                "jdbc:postgresql://db:5432,standby/lab?user=x",
                "{\"fence_table\": \"public.fencepost_parts\"}"))
        .containsAll(fences);
    assertThat(fences("jdbc:postgresql://db/lab?currentSchema=other", "{}"))
        .doesNotContainAnyElementsOf(fences);
    assertThat(fences("jdbc:mysql://db/one", "{\"fence_table\": \"two.fencepost_parts\"}"))
        .isEqualTo(fences("jdbc:mariadb://db:3306/two", "{}"));
  }

  @Test
  void aPasswordCanBeTakenOutOfAUrl() {
    JdbcAddress url = JdbcAddress.parse("jdbc:postgresql://db/lab?password=a%26b&user=me");

    assertThat(url.password()).contains("a&b");
    assertThat(url.withoutPassword()).isEqualTo("jdbc:postgresql://db/lab?user=me");
  }

  private List<String> fences(String url, String options) {
    return DatabaseSpec.fences(described(url, options));
  }

  private JdbcOptions read(String text) {
    try {
      return DatabaseSpec.options(Files.writeString(folder.resolve("options.json"), text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Database described(String url, String options) {
    return DatabaseSpec.parse("lab=" + url).toBuilder().setJdbc(read(options)).build();
  }
}
