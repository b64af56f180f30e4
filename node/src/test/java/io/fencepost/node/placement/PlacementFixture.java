package io.fencepost.node.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.Stalls;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.Response;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives each test nodes of its own. The tests mostly wait, so they are spread over several classes,
 * which Maven runs side by side.
 */
abstract class PlacementFixture {
  static final int ENTITIES = 24;

  Nodes nodes;
  private int rounds;

  @BeforeEach
  void prepare(@TempDir Path folder) throws IOException {
    nodes = new Nodes(folder);
  }

  @AfterEach
  void stop() {
    Stalls.stopOutlasting();
    nodes.close();
  }

  ReplicaReport replicaOfShard0(int node) {
    return nodes.get(node).report().join().getReplicasList().stream()
        .filter(replica -> replica.getShard() == 0)
        .findAny()
        .orElse(ReplicaReport.getDefaultInstance());
  }

  PlacementChange.Builder replace(int old, int heir) {
    PlacementChange.Builder change = PlacementChange.newBuilder();
    change.getReplaceBuilder().setOldName("n" + old).setNewAddress(nodes.address(heir));
    return change;
  }

  void countAll() {
    rounds++;
    for (int entity = 0; entity < ENTITIES; entity++) {
      Response response = nodes.count("e" + entity, "round-" + rounds);
      assertThat(response.hasSaved()).as("%s", response).isTrue();
    }
  }

  void assertAllCounted() {
    for (int entity = 0; entity < ENTITIES; entity++) {
      assertThat(nodes.read("e" + entity)).isEqualTo("{\"n\":" + rounds + "}");
    }
  }
}
