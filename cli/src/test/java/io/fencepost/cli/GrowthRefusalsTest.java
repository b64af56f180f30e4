package io.fencepost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Operator.Refusal;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.SplitWish;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class GrowthRefusalsTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          spec -> TestCluster.outlastingStalls(TestCluster.forManyNodes(spec.shards(3))));

  @AfterEach
  void nothingHasChanged() {
    var view = CLUSTER.processes().operator().describe();
    assertThat(view.getCharter().getMembersCount()).isEqualTo(3);
    assertThat(view.getCharter().getShardsCount()).isEqualTo(3);
    assertThat(view.getBalanced()).isTrue();
  }

  @Test
  void aNodeThatItsShardsNeedIsNeitherDrainedNorRemoved() {
    assertRefused(wish().setDrain("node-2"), "node-2");
    assertRefused(wish().setRemove("node-2"), "node-2");
  }

  @Test
  void aNodeThatAnswersIsNotDeclaredGone() {
    assertRefused(wish().setDeclareGone("node-3"), "node-3");
  }

  @Test
  void whatDoesNotExistIsNamed() {
    assertRefused(wish().setDrain("node-9"), "node-9");
    assertRefused(wish().setAdd("127.0.0.1:1"), "127.0.0.1:1");
    assertRefused(wish().setSplit(SplitWish.newBuilder().setShard(77)), "77");
  }

  @Test
  void aNodeOfAnotherClusterIsNotAdded(@TempDir Path folder) {
    ClusterSpec.Builder spec = ClusterSpec.builder().nodes(1).databases("lab");
    try (LocalCluster other = LocalCluster.start(folder, spec.nodeHeapMegabytes(512).build())) {
      assertRefused(wish().setAdd(other.endpoints()), other.charter().getClusterId());
    }
  }

  @Test
  void aSecondNodeWithAMembersNameIsNotAdded() throws Exception {
    LocalCluster processes = CLUSTER.processes();
    ClusterProcess twin = processes.roster().prepare(/* zone= */ "");
    try {
      Path config = processes.directory().resolve("config").resolve(twin.name() + ".json");
      Files.writeString(
          config, Files.readString(config).replace('"' + twin.name() + '"', "\"node-2\""));
      processes.start(twin.name());

      assertRefused(wish().setAdd(twin.address()), "node-2");
    } finally {
      processes.roster().drop(twin.name());
    }
  }

  private static void assertRefused(PlacementChange.Builder wish, String named) {
    assertThatThrownBy(() -> CLUSTER.processes().operator().change(wish))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(named);
  }

  private static PlacementChange.Builder wish() {
    return PlacementChange.newBuilder();
  }
}
