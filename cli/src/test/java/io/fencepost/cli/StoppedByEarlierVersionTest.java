package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.PATIENCE;
import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.Request;
import io.fencepost.targets.AllowedHosts;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An earlier version takes in what stops all its nodes for good. This one takes the folders over.
 */
class StoppedByEarlierVersionTest {
  private static final String EARLIER = "cffc0f2";

  @TempDir Path folder;
  private OtherBuild earlierVersion;
  private LocalCluster cluster;

  @BeforeEach
  void foundWithTheEarlierVersion() throws Exception {
    earlierVersion = OtherBuild.of(EARLIER);
    CommandRun.of(earlier("cluster", "up", "--port=0", "--shards=1", "--databases=records"))
        .assertSucceeded();
    cluster = LocalCluster.open(folder);
    eventually().until(() -> http().increment("patient-1", "Idempotency-Key", "k").status() == 200);
  }

  @AfterEach
  void killWhatIsLeft() {
    if (LocalCluster.existsIn(folder)) {
      LocalCluster.open(folder).close();
    }
  }

  @Test
  void anEntryThatItCouldNotReadCostsNoRecord() throws Exception {
    Patch.Builder patch = Patch.newBuilder().setIdempotencyKey("deep").setReturnParts(true);
    patch.addParts(
        Part.newBuilder()
            .setDatabase("records")
            .setValue(ByteString.copyFromUtf8("[{\"op\":\"add\",\"path\":\"/n\",\"value\":7}]"))
            .setUnknownFields(nested(97)));
    Request request = Request.newBuilder().setId(1).setEntity("patient-2").setPatch(patch).build();
    sendUntilOneStops(CoordinatorGrpc.getCallMethod(), request);
    cluster.kill(cluster.nodes());
    // A follower may not have heard of the commit. Those that have are marked, and all but one of
    // them are now set aside.
    List<ClusterProcess> marked =
        cluster.nodes().stream().filter(node -> has(node, "replica/DAMAGED")).toList();
    assertThat(marked).isNotEmpty();
    for (ClusterProcess node : marked.subList(0, Math.min(2, marked.size()))) {
      Process start = earlier("cluster", "start", node.name()).start();
      eventually().until(() -> has(node, "replica.damaged") && has(node, "replica/REBUILDING"));
      start.destroyForcibly().waitFor();
      cluster.kill(node.name());
    }

    startThisVersion();

    assertHolds("patient-1", 1);
    assertHolds("patient-2", 7);
    assertThat(cluster.nodes()).noneMatch(node -> has(node, "replica.damaged"));
  }

  @Test
  void addressesThatItCouldNotUseAreOnlyUnreachableAndCanBeTakenOut() throws Exception {
    Charter.Builder mistyped = cluster.charter().toBuilder();
    mistyped.setVersion(mistyped.getVersion() + 10).setDatabasesVersion(1);
    mistyped
        .addMembersBuilder()
        .setName("node-4")
        .setAddress("node_4:1")
        .setReplicationAddress("[fd00:10:4]:7401");
    mistyped
        .addDatabasesBuilder()
        .setId(2)
        .setName("lab")
        .setAddress("lab_store:1")
        .setChangedIn(1);
    mistyped
        .addDatabasesBuilder()
        .setId(3)
        .setName("beds")
        .setAddress("bed_store:1")
        .setChangedIn(1);
    sendUntilOneStops(AdminGrpc.getShareMethod(), mistyped.build());
    cluster.kill(cluster.nodes());

    startThisVersion();

    assertHolds("patient-1", 1);
    eventually().until(() -> cluster.operator().tryDescribe().isPresent());
    // A command gives a node five seconds, and a node's first status may take longer.
    eventually().until(() -> cluster.tryStatus().isPresent());
    for (String database : List.of("lab", "beds")) {
      CommandRun.here("database", "remove", database, "--discard-backlog", "--yes", "--dir", folder)
          .assertSucceeded();
    }
    cluster.operator().change(PlacementChange.newBuilder().setDeclareGone("node-4"));
    Charter charter = cluster.operator().awaitRest(PATIENCE).getCharter();
    assertThat(charter.getMembersList()).extracting(Member::getName).doesNotContain("node-4");
    assertThat(charter.getDatabasesList()).extracting(Database::getName).containsExactly("records");
  }

  private <Q> void sendUntilOneStops(MethodDescriptor<Q, ?> method, Q question) {
    try (Peers peers = new Peers(AllowedHosts.ANY)) {
      eventually()
          .until(
              () -> {
                for (ClusterProcess node : cluster.nodes()) {
                  Throwable unused =
                      catchThrowable(
                          peers.call(node.address(), method, question, Duration.ofSeconds(3))
                              ::join);
                }
                return !cluster.nodes().stream().allMatch(node -> cluster.isAlive(node.name()));
              });
    }
  }

  private void startThisVersion() {
    cluster.nodes().forEach(node -> cluster.launch(node.name()));
  }

  private void assertHolds(String entity, int number) {
    eventually()
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(http().get(entity).ok().at("/parts/records/n").asInt())
                    .isEqualTo(number));
  }

  private HttpNode http() {
    return new HttpNode(cluster.process("node-1"));
  }

  private static boolean has(ClusterProcess node, String file) {
    return Files.exists(node.data().resolve("shards/shard-0").resolve(file));
  }

  private static UnknownFieldSet nested(int depth) {
    return depth == 0
        ? UnknownFieldSet.getDefaultInstance()
        : UnknownFieldSet.newBuilder()
            .addField(15, UnknownFieldSet.Field.newBuilder().addGroup(nested(depth - 1)).build())
            .build();
  }

  private ProcessBuilder earlier(Object... arguments) throws IOException {
    return earlierVersion.command(folder, arguments);
  }
}
