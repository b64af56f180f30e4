package io.fencepost.cli.calls;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.cli.CommandRun;
import io.fencepost.cli.TestCluster;
import io.fencepost.protocol.BeginHistoryRequest;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A member's address has gone to another node. */
class NodeLinksTest {
  @RegisterExtension static final TestCluster cluster = new TestCluster(spec -> spec.nodes(1));

  private final String address = cluster.processes().process("node-1").address();

  @Test
  void aNodeOfAnotherClusterIsSilentAndTakesNoOverride() {
    try (NodeLinks links = new NodeLinks()) {
      links.expect(charter().toBuilder().setClusterId("ours").build());
      assertThat(links.identify(address)).isEmpty();
      assertTakesNoOverride(links);
    }
  }

  @Test
  void aNodeOfAnotherFoundingTakesNoOverride() {
    Charter charter = charter();
    try (NodeLinks links = new NodeLinks()) {
      links.expect(charter.toBuilder().setFoundingId(~charter.getFoundingId()).build());
      assertTakesNoOverride(links);
    }
  }

  @Test
  void aNodeOfAnotherNameTakesNoOverride() {
    Charter.Builder charter = charter().toBuilder();
    Member other = charter.getMembers(0).toBuilder().setName("node-9").build();
    try (NodeLinks links = new NodeLinks()) {
      links.expect(charter.setMembers(0, other).build());
      assertTakesNoOverride(links);
    }
  }

  /** The JVM takes this number for 127.0.0.1, and to a node it is a name like any other. */
  @Test
  void aNodeThatRefusesItsAliasIsNotCalledSilent() {
    String alias = "2130706433" + address.substring(address.lastIndexOf(':'));
    try (NodeLinks links = new NodeLinks()) {
      eventually()
          .untilAsserted(
              () -> {
                assertThatThrownBy(() -> links.charter(List.of(alias)))
                    .hasMessageContaining("host_names");
                assertThat(CommandRun.here("status", "--endpoints=" + alias).err())
                    .contains("host_names");
              });
    }
  }

  private void assertTakesNoOverride(NodeLinks links) {
    BeginHistoryRequest request = BeginHistoryRequest.getDefaultInstance();
    eventually()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> links.admin(address).beginHistory(request))
                    .hasMessageContaining("Another node is at that address"));
  }

  private Charter charter() {
    try (NodeLinks links = new NodeLinks()) {
      return eventually()
          .ignoreExceptions()
          .until(() -> links.charter(List.of(address)), it -> true);
    }
  }
}
