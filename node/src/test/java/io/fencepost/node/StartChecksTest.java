package io.fencepost.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.core.base.Settings;
import io.fencepost.node.cores.CoreSet;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import io.fencepost.targets.ConnectionPolicy;
import io.fencepost.testbed.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartChecksTest {
  private static final Member SELF = Member.newBuilder().setName("a").setAddress("a:1").build();
  private static final NodeConfig CONFIG =
      new NodeConfig(
          SELF,
          Path.of("d"),
          List.of("b:1", "c:1"),
          "a",
          /* insecure= */ false,
          List.of("a"),
          Optional.empty(),
          ConnectionPolicy.DEFAULT,
          CoreSet.NONE,
          Optional.empty(),
          Optional.empty(),
          Settings.DEFAULTS);

  @ParameterizedTest
  @CsvSource({"0.0.0.0", "::", "192.0.2.1"})
  void beyondLoopbackANodeStartsOnlyIfItIsSaidToBeInsecure(String host, @TempDir Path folder) {
    NodeConfig silent = listening(host, false, folder.resolve("data"));
    assertThatThrownBy(() -> Node.start(silent, () -> silent).close())
        .hasMessageContaining(host + " is not a loopback address");
    assertThat(folder).isEmptyDirectory();
    StartChecks.strangersAreKeptOut(listening(host, true, folder));
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1", "127.0.0.2", "::1", "localhost"})
  void onLoopbackNothingNeedsToBeSaid(String host, @TempDir Path folder) {
    StartChecks.strangersAreKeptOut(listening(host, false, folder));
  }

  @Test
  void aNameForLoopbackIsRefusedIfAPeerIsElsewhere() {
    Map<String, Object> file = new HashMap<>();
    file.putAll(Map.of("name", "a", "data", "d", "peers", List.of("localhost:3")));
    file.putAll(Map.of("address", "localhost:1", "replication_address", "localhost:2"));
    StartChecks.peersCanCall(NodeConfig.of(file));

    file.put("peers", List.of("192.0.2.1:1"));
    assertThatThrownBy(() -> StartChecks.peersCanCall(NodeConfig.of(file)))
        .hasMessageContaining("localhost is the loopback address");

    file.put("listen", "0.0.0.0");
    StartChecks.peersCanCall(NodeConfig.of(file));
  }

  @Test
  void withTlsItListensAnywhereIfItsCertificateIsFit(@TempDir Path folder) throws IOException {
    Authority authority = new Authority();
    Path own = authority.issue(folder.resolve("own"), "node");
    StartChecks.strangersAreKeptOut(listening("0.0.0.0", "tls", own.toString(), folder));

    Map<Path, String> unfit =
        Map.of(
            authority.issue(folder.resolve("operator"), "operator"),
            "OU=node",
            authority.issueExpired(folder.resolve("expired")),
            "NotAfter",
            authority.issueForged(folder.resolve("forged")),
            "PKIX",
            authority.issueForElsewhere(folder.resolve("elsewhere")),
            "is not for 127.0.0.1",
            own,
            "not the key of the certificate");
    Files.write(own.resolve("key.pem"), Files.readAllBytes(folder.resolve("operator/key.pem")));
    unfit.forEach(
        (tls, why) ->
            assertThatThrownBy(
                    () ->
                        StartChecks.strangersAreKeptOut(
                            listening("::1", "tls", tls.toString(), folder)))
                .hasMessageContaining(why));
  }

  private static NodeConfig listening(String host, boolean insecure, Path data) {
    return listening(host, "insecure", insecure, data);
  }

  private static NodeConfig listening(String host, String key, Object value, Path data) {
    return NodeConfig.of(
        Map.ofEntries(
            Map.entry("name", "a"),
            Map.entry("data", data.toString()),
            Map.entry("address", "127.0.0.1:1"),
            Map.entry("replication_address", "127.0.0.1:2"),
            Map.entry("peers", List.of()),
            Map.entry("listen", host),
            Map.entry(key, value)));
  }

  @Test
  void aFolderIsForeignOnlyIfAMajorityBelongsToAnotherCluster() {
    assertThatThrownBy(
            () -> StartChecks.peersAgree(CONFIG, of("old"), List.of(of("new"), of("new"))))
        .hasMessageContaining("belongs to cluster old, but the peers belong to new");
    assertThatNoException()
        .isThrownBy(() -> StartChecks.peersAgree(CONFIG, of("old"), List.of(of("new"))));
  }

  @Test
  void aFolderOfAnEarlierFoundingUnderTheSameIdIsRefused() {
    Identity.Builder second = of("halvard").toBuilder();
    second.getCharterBuilder().setFoundingId(2);
    List<Identity> peers = List.of(second.build(), second.build());

    assertThatThrownBy(() -> StartChecks.foundingsAgree(CONFIG, of("halvard"), peers))
        .hasMessageContaining("another founding");
    assertThatNoException()
        .isThrownBy(() -> StartChecks.foundingsAgree(CONFIG, second.build(), peers));
  }

  @Test
  void aFolderThatKnowsTheNodeAtAnotherAddressIsRefused() {
    Identity moved =
        of("c").toBuilder().setMember(SELF.toBuilder().setAddress("elsewhere:1")).build();
    assertThatThrownBy(() -> StartChecks.folderIsOwn(CONFIG, moved))
        .hasMessageContaining("elsewhere:1");
  }

  private static Identity of(String cluster) {
    return Identity.newBuilder()
        .setMember(SELF)
        .setCharter(Charter.newBuilder().setClusterId(cluster))
        .build();
  }
}
