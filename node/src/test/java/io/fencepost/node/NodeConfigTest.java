package io.fencepost.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.core.base.Settings;
import io.fencepost.targets.ConnectionPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String REQUIRED =
      """
      "name": "a", "data": "d", "address": "host-a:1", "replication_address": "host-a:2",
      "peers": ["host-a:1", "host-b:1"]
      """;

  @TempDir Path folder;

  @Test
  void fillsInWhatIsLeftOut() throws IOException {
    NodeConfig config = read("{" + REQUIRED + "}");

    assertThat(config.data()).isEqualTo(folder.resolve("d"));
    assertThat(config.listenHost()).isEqualTo("host-a");
    assertThat(config.peers()).containsExactly("host-b:1");
    assertThat(config.clusterId()).isEmpty();
    assertThat(config.settings()).isEqualTo(Settings.DEFAULTS);
  }

  @Test
  void answersToEveryNameThatItsFileHas() throws IOException {
    assertThat(read("{" + REQUIRED + ", \"host_names\": [\"balancer.example\"]}").hostNames())
        .containsOnly("host-a", "host-b", "balancer.example");
    assertThatThrownBy(() -> read("{" + REQUIRED + ", \"host_names\": [\"balancer:80\"]}"))
        .hasMessageContaining("without a port");
  }

  @Test
  void takesPasswordsFromNowhereUnlessItSaysWhere() throws IOException {
    assertThat(read("{" + REQUIRED + "}").policy()).isEqualTo(ConnectionPolicy.DEFAULT);

    ConnectionPolicy policy =
        read("{" + REQUIRED + ", \"password_folder\": \"p\", \"password_variables\": [\"A\"]}")
            .policy();
    assertThat(policy.passwordFolder()).contains(folder.resolve("p"));
    assertThat(policy.passwordVariables()).containsExactly("A");
  }

  @Test
  void noSettingLetsAKeysReceiptEndWhileAClientMayRepeatItsCall() throws IOException {
    String file = "{" + REQUIRED + ", \"settings\": {\"idempotency_key_millis\": ";

    assertThat(read(file + "1000}}").settings().idempotencyKeyMillis()).isEqualTo(7_200_000);
    assertThat(read(file + "9000000}}").settings().idempotencyKeyMillis()).isEqualTo(9_000_000);
  }

  @Test
  void overridesOnlyTheSettingsThatItNames() throws IOException {
    Settings settings =
        read("{" + REQUIRED + ", \"settings\": {\"max_locks\": 7, \"snapshot_bytes\": 9}}")
            .settings();

    assertThat(settings.maxLocks()).isEqualTo(7);
    assertThat(settings.snapshotBytes()).isEqualTo(9);
    assertThat(settings.maxWaiters()).isEqualTo(Settings.DEFAULTS.maxWaiters());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "lisen": "x"                        | Unknown key "lisen". Did you mean "listen"?
          "zzzzzzzz": 1                       | The keys are: name, data
          "settings": {"max_lock": 1}         | Did you mean "max_locks"?
          "settings": {"max_locks": "1"}      | "max_locks" must be a whole number
          "settings": {"max_locks": 1.5}      | "max_locks" must be a whole number
          "settings": {"max_locks": 0}        | max_locks must be at least 1
          "settings": {"max_locks": 3000000000} | "max_locks" must be a whole number
          "settings": []                      | "settings" must hold a JSON object
          "cluster_id": "a b"                 | is not allowed
          "insecure": "yes"                   | "insecure" must be true or false
          "tls": "t"                          | Cannot read ca.pem, certificate.pem and key.pem
          "tls": "t", "insecure": true        | not both
          "tls": "p/t", "password_folder": "p" | outside the password_folder
          "listen": null                      | "listen" must be a non-empty string
          "name": "b"                         | Duplicate field
          "allowed_hosts": ["host-a"]         | Add host-b:1 to allowed_hosts
          "allowed_hosts": ["10.0.0.0/8"]     | '10.0.0.0/8' is not a host
          "password_variables": "A"           | must be a list of strings
          "listen"                            | is not valid JSON at line 3
          """)
  void saysInOneLineWhatIsWrong(String extra, String complaint) {
    assertThatThrownBy(() -> read("{" + REQUIRED + "," + extra + "}"))
        .isInstanceOf(StartException.class)
        .hasMessageContainingAll("node.json", complaint)
        .hasMessageNotContaining("\n");
  }

  @Test
  void namesAMissingKeyABadAddressAndAMissingFile() {
    assertThatThrownBy(() -> read("{}")).hasMessageContaining("\"name\" is missing");
    assertThatThrownBy(() -> read("{" + REQUIRED.replace("host-b:1", "host-b") + "}"))
        .hasMessageContaining("'host-b' is not an address");
    assertThatThrownBy(() -> NodeConfig.read(folder.resolve("none")))
        .hasMessageContaining("Cannot read");
  }

  private NodeConfig read(String json) throws IOException {
    return NodeConfig.read(Files.writeString(folder.resolve("node.json"), json));
  }
}
