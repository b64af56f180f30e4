package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Result;
import io.fencepost.client.UnknownPartException;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Write;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Promise 5, by every way in, while "pharmacy" is importing and has been killed. */
final class ImportOutageTest {
  private static final String PATIENT = "patient-1";
  private static final String INCREMENT =
      "\"parts\": {\"records\": [{\"op\": \"increment\", \"path\": \"/n\", \"value\": 1}]}";

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> TestCluster.outlastingStalls(spec.shards(1)));

  @Test
  void whoAllowsUnknownPartsGoesOnAndTheRowIsAdoptedAfterwards() throws Exception {
    cluster.store("pharmacy").apply(List.of(row(PATIENT, "\"nuts\""), row("unfit", "?"))).get();
    cluster.processes().kill("pharmacy");
    assertThat(run("import", "--wait=0", "pharmacy").exitCode()).isOne();

    cluster.processes().nodes().forEach(node -> overHttp(new HttpNode(node), node.name()));
    overGrpc(cluster.processes().process(cluster.processes().leaderOf(PATIENT)));
    withCommands();
    Fencepost client = cluster.connect();
    CompletableFuture<Result> needsTheRow =
        client.updateAsync(PATIENT, it -> Change.put("records", it.part("pharmacy").orElse("0")));
    client.update(PATIENT, record -> Change.put("records", "1"));
    assertThatThrownBy(() -> client.get(PATIENT).part("pharmacy"))
        .isInstanceOf(UnknownPartException.class);
    assertThat(needsTheRow).isNotDone();

    cluster.processes().start("pharmacy");

    needsTheRow.get();
    assertThat(client.get(PATIENT).parts().values()).containsExactly("\"nuts\"", "\"nuts\"");
    eventually().until(() -> client.get("nobody").unknownParts().isEmpty());
    assertThat(client.get("unfit").unknownParts()).containsExactly("pharmacy");
  }

  /** It may be in the middle of a restore when it answers again, and a listing may make tables. */
  @Test
  void anImportThatWaitsForItsListingStopsOnceTheDatabaseIsPaused(@TempDir Path folder)
      throws Exception {
    cluster.processes().kill("pharmacy");
    Path progress = folder.resolve("progress");
    Process waiting =
        CommandRun.builder(
                "import", "--wait=600", "pharmacy", "--dir", cluster.processes().directory())
            .redirectErrorStream(true)
            .redirectOutput(progress.toFile())
            .start();
    try {
      eventually().until(() -> Files.readString(progress).contains("could not be listed"));

      CommandRun.of("database", "pause", "pharmacy", "--dir", cluster.processes().directory())
          .assertSucceeded();

      eventually().alias("the import stops").until(() -> !waiting.isAlive());
      assertThat(waiting.exitValue()).isOne();
      assertThat(progress).content().contains("The database is paused");
    } finally {
      waiting.destroyForcibly().waitFor();
    }
  }

  private static void overHttp(HttpNode http, String key) {
    http.get(key).assertRefused(429, "BUSY");
    http.post(key, "lock", "").assertRefused(429, "BUSY");
    http.increment(key).assertRefused(429, "BUSY");

    HttpNode.Answer read = http.get(key + "?allow_unknown_parts=true");
    assertThat(read.ok())
        .hasToString("{\"version\":0,\"parts\":{},\"unknown_parts\":[\"pharmacy\"]}");
    assertThat(read.header("etag")).isEmpty();
    String patch = "{\"allow_unknown_parts\": true, " + INCREMENT + "}";
    assertLacksPharmacy(http.send("PATCH", "/v1/entities/" + key, patch).ok());
    JsonNode grant =
        http.post(key, "lock", "{\"allow_unknown_parts\": true, \"lease_ms\": 60000}").ok();
    assertLacksPharmacy(grant);
    long token = grant.path("token").asLong();
    http.commit(key, token, "{\"pharmacy\": null}").assertRefused(409, "UNKNOWN_PART");
    http.commit(key, token, "{\"records\": 2}").ok();
  }

  private static void overGrpc(ClusterProcess leader) {
    ManagedChannel channel =
        Grpc.newChannelBuilder("dns:///" + leader.address(), InsecureChannelCredentials.create())
            .build();
    try {
      var node = CoordinatorGrpc.newBlockingStub(channel);
      Request.Builder read =
          Request.newBuilder().setId(1).setEntity(PATIENT).setRead(Read.getDefaultInstance());
      assertThat(node.call(read.build()).getFailure().getCode()).isEqualTo(Code.BUSY);
      assertThat(
              node.call(read.setAllowUnknownParts(true).build()).getRecord().getUnknownPartsList())
          .containsExactly("pharmacy");
    } finally {
      channel.shutdownNow();
    }
  }

  private void withCommands() throws Exception {
    String unknown = "\"unknown_parts\":[\"pharmacy\"]";
    assertThat(run("patch", PATIENT, "{" + INCREMENT + "}").assertSucceeded().out())
        .contains(unknown);
    CommandRun plain = run("get", PATIENT);
    assertThat(plain.exitCode()).isOne();
    assertThat(plain.out()).isEmpty();
    assertThat(run("get", "--allow-unknown-parts", PATIENT).assertSucceeded().out())
        .contains(unknown);
    assertThat(run("edit", PATIENT, "--", "cat").err()).contains("--allow-unknown-parts");
    run("edit", "--allow-unknown-parts", PATIENT, "--", "sed", "s/\"n\":1/\"n\":2/")
        .assertSucceeded();
  }

  private static void assertLacksPharmacy(JsonNode answer) {
    assertThat(answer.path("unknown_parts")).hasToString("[\"pharmacy\"]");
  }

  private static Write row(String entity, String value) {
    return Write.newBuilder()
        .setKind(Write.Kind.RESTORE)
        .setEntity(entity)
        .setValue(ByteString.copyFromUtf8(value))
        .build();
  }

  private CommandRun run(String... arguments) throws IOException, InterruptedException {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.add(1, "--dir=" + cluster.processes().directory());
    return CommandRun.of(all.toArray());
  }
}
