package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.cli.cluster.StatusText;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Target;
import io.fencepost.targets.Usage;
import io.fencepost.targets.store.DividedStore;
import io.fencepost.targets.store.HistoryMode;
import io.fencepost.targets.store.StoreClient;
import io.fencepost.targets.store.StoreServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Follows the steps that docs/recovery.md gives for a database. */
class DatabaseRecoveryTest {
  private static final String LARGE_PART = "\"" + "x".repeat(1_000) + "\"";

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(spec -> spec.nodes(1).setting("backlog_budget_bytes", 50_000));

  @Test
  void aDatabaseRestoredFromAnOldCopyIsReportedAndCanBePutRight() throws Exception {
    LocalCluster processes = cluster.processes();
    long kept = deliver("a", "1");
    processes.stop("pharmacy");
    cluster.backUp("pharmacy");
    processes.start("pharmacy");
    deliver("a", "2");
    processes.stop("pharmacy");
    cluster.restore("pharmacy");
    processes.start("pharmacy");

    long parked = save("a", "3");
    long latest = save("a", "4");
    awaitAlarm("pharmacy went back in time");
    eventually().until(() -> cluster.statusOf("pharmacy").parked() == 1);
    eventually().until(() -> !cluster.statusOf("pharmacy").restoreAlarms().isEmpty());
    long bystander = save("bystander", "1");
    eventually().until(() -> cluster.store("pharmacy").get("bystander").getToken() == bystander);
    assertThat(run("database", "parked", "pharmacy").out())
        .containsPattern("a +DATABASE_BEHIND +" + parked + " +" + kept);

    writeBehindTheClustersBack("a", parked, kept);
    run("database", "retry", "pharmacy");
    eventually().until(() -> cluster.statusOf("pharmacy").pending() == 0);
    awaitAlarm("pharmacy went back in time");
    assertThat(CommandRun.of("database", "remove", "pharmacy", "--yes", dir()).err())
        .contains("only copy", "Nothing was changed");
    run("database", "verify", "pharmacy");
    awaitAllClear();
    assertThat(cluster.store("pharmacy").get("a").getToken()).isEqualTo(latest);
  }

  @Test
  void aDatabaseThatWasRestoredWhilePausedIsRemovedOnlyAfterAResync() throws Exception {
    LocalCluster processes = cluster.processes();
    deliver("a", "1");
    processes.stop("pharmacy");
    cluster.backUp("pharmacy");
    processes.start("pharmacy");
    deliver("a", "2");
    run("database", "pause", "pharmacy");
    processes.stop("pharmacy");
    cluster.restore("pharmacy");
    processes.start("pharmacy");

    assertThat(database("remove", "pharmacy", "--yes", "--wait-seconds=120").err())
        .as("the answer to the removal")
        .contains("only copy", "listed as before");

    assertThat(database("resync", "pharmacy").err())
        .as("the answer to a resync while the update is kept")
        .contains("Nothing was changed", "database rewind pharmacy");
    assertThat(database("resync", "pharmacy", "--without-rewind").exitCode())
        .as("A resync after a loss")
        .isEqualTo(5);
    database("lost", "pharmacy", "--accept", "--yes").assertSucceeded();
    database("remove", "pharmacy", "--yes", "--wait-seconds=120").assertSucceeded();
  }

  @Test
  void norIsOneRemovedWhoseRowWasOverwrittenUnderAHigherToken() throws Exception {
    writeBehindTheClustersBack("a", 1L << 45, deliver("a", "1"));

    assertThat(database("remove", "pharmacy", "--yes", "--wait-seconds=120").err())
        .as("the answer to the removal")
        .contains("never committed", "listed as before");
  }

  @Test
  void aDatabaseThatIsAheadIsReportedAgainUntilItIsRestored() throws Exception {
    LocalCluster processes = cluster.processes();
    long first = deliver("a", "1");
    processes.stop("pharmacy");
    cluster.backUp("pharmacy");
    processes.start("pharmacy");
    writeBehindTheClustersBack("a", 1_000_000, first);

    long parked = save("a", "2");
    awaitAlarm("pharmacy is ahead");
    eventually().until(() -> StatusText.of(cluster.status()).contains("held back by parked"));
    run("database", "retry", "pharmacy");
    awaitAlarm("pharmacy is ahead");
    assertThat(run("database", "parked", "pharmacy").out())
        .containsPattern("a +DATABASE_AHEAD +" + parked + " +1000000");

    processes.stop("pharmacy");
    cluster.restore("pharmacy");
    processes.start("pharmacy");
    run("database", "retry", "pharmacy");
    awaitAllClear();
    assertThat(cluster.store("pharmacy").get("a").getToken()).isEqualTo(parked);
  }

  @Test
  void aRowThatIsAheadIsBridgedInOrderOrOutbid() throws Exception {
    long first = deliver("a", "0");
    long unused = http().lock("a");
    http().post("a", "release", "{\"token\": " + unused + "}").ok();
    writeBehindTheClustersBack("a", unused, first);
    save("a", "1");
    save("a", "2");
    reconcile(save("a", "3"), "--bridge");
    List<String> values = new ArrayList<>();
    cluster.store("pharmacy").history(2, true, it -> values.add(it.getValue().toStringUtf8()));
    assertThat(values).containsExactly("1", "2", "3");

    writeBehindTheClustersBack("a", 1L << 45, cluster.store("pharmacy").get("a").getToken());
    reconcile(save("a", "4"), "--keep=part");
    assertThat(cluster.store("pharmacy").get("a").getValue().toStringUtf8()).isEqualTo("4");
  }

  @Test
  void anotherClustersFenceKeepsUpdatesWaitingAndIsTakenOverWithHigherTokens(@TempDir Path data)
      throws Exception {
    long foreign = 1L << 40;
    try (StoreServer store = StoreServer.start(data, "127.0.0.1:0", HistoryMode.FULL);
        Target other = DividedStore.connect(store.address(), new AnotherCluster());
        StoreClient rows = new StoreClient(store.address())) {
      Write.Builder write = Write.newBuilder().setEntity("a").setToken(foreign);
      other.apply(List.of(write.setValue(ByteString.copyFromUtf8("1")).build())).join();

      assertThat(database("add", "lab", store.address(), "--import").out())
          .contains("belongs to another");
      assertThat(database("add", "lab", store.address(), "--force").err())
          .contains("would pass for absent");
      database("add", "lab", store.address(), "--force", "--empty").assertSucceeded();
      commit("b", "{\"lab\": 1}").ok();
      awaitAlarm("The fence of lab belongs to another");
      assertThat(database("take-over", "lab", "--yes").out()).contains("another's tokens");
      assertThat(cluster.statusOf("lab").pending()).isOne();

      database("remove", "lab", "--yes", "--discard-backlog").assertSucceeded();
      database("add", "lab", store.address(), "--import", "--force").assertSucceeded();
      database("take-over", "lab", "--yes").assertSucceeded();
      CommandRun.of("import", "lab", dir()).assertSucceeded();
      long token = commit("a", "{\"lab\": 2}").ok().path("version").asLong();
      assertThat(token).isGreaterThan(foreign);
      eventually().until(() -> rows.get("a").getToken() == token);

      database("pause", "lab").assertSucceeded();
      assertThat(rows.fenceState().join().getPause()).as("The mark of a pause").isNotZero();
      long held = commit("a", "{\"lab\": 3}").ok().path("version").asLong();
      database("resume", "lab").assertSucceeded();
      eventually().until(() -> rows.get("a").getToken() == held);
    }
  }

  @Test
  void aFullBacklogRefusesOnlyItsOwnUpdatesAndWarnsLongBefore() {
    cluster.processes().kill("pharmacy");
    int saved = 0;
    int afterWarning = 0;
    int afterAlarm = 0;
    HttpNode.Answer answer;
    while ((answer = commit("a", "{\"pharmacy\": " + LARGE_PART + "}")).status() == 200) {
      ClusterStatus status = cluster.status();
      afterAlarm += status.alarms().toString().contains("disk budget") ? 1 : 0;
      afterWarning += status.warnings().toString().contains("disk budget") ? 1 : 0;
      assertThat(++saved).isLessThan(50);
    }
    answer.assertRefused(429, "BACKLOG_FULL");
    assertThat(afterWarning).isGreaterThan(saved / 3);
    assertThat(afterAlarm).isGreaterThan(2);

    commit("b", "{\"records\": 1, \"pharmacy\": 1}").assertRefused(429, "BACKLOG_FULL");
    assertThat(http().get("b").status()).isEqualTo(404);
    commit("b", "{\"records\": " + LARGE_PART + "}").ok();
    eventually().until(() -> cluster.store("records").stats().getApplied() == 1);

    cluster.processes().start("pharmacy");
    awaitAllClear();
    assertThat(cluster.store("pharmacy").stats().getApplied()).isEqualTo(saved);
    deliver("a", "1");
  }

  private long save(String entity, String value) {
    return commit(entity, "{\"pharmacy\": " + value + "}").ok().path("version").asLong();
  }

  /** Returns once the database has confirmed the update. */
  private long deliver(String entity, String value) {
    long token = save(entity, value);
    awaitAllClear();
    return token;
  }

  private HttpNode.Answer commit(String entity, String parts) {
    return http().commit(entity, http().lock(entity), parts);
  }

  private void writeBehindTheClustersBack(String entity, long token, long previous)
      throws Exception {
    CommandRun.of(
            "store",
            "write",
            "--address=" + cluster.processes().process("pharmacy").address(),
            "--entity=" + entity,
            "--token=" + token,
            "--previous=" + previous,
            "--value=" + http().get(entity).ok().at("/parts/pharmacy"))
        .assertSucceeded();
  }

  private void reconcile(long version, String decision) throws Exception {
    awaitAlarm("pharmacy is ahead");
    CommandRun.of(
            "database", "reconcile", "pharmacy", "a", "--if-version=" + version, decision, dir())
        .assertSucceeded();
    awaitAllClear();
  }

  private CommandRun database(String... arguments) throws Exception {
    return CommandRun.of(
        Stream.of(List.of("database"), List.of(arguments), List.of(dir()))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  private String dir() {
    return "--dir=" + cluster.processes().directory();
  }

  private void awaitAlarm(String text) {
    eventually().until(() -> StatusText.of(cluster.status()).contains("ALARM: " + text));
  }

  private void awaitAllClear() {
    eventually().until(() -> cluster.statusOf("pharmacy").pending() == 0);
    eventually().until(() -> cluster.status().alarms().isEmpty());
  }

  private HttpNode http() {
    return new HttpNode(cluster.processes().process("node-1"));
  }

  private CommandRun run(String group, String verb, String name) throws Exception {
    return CommandRun.of(group, verb, name, "--dir=" + cluster.processes().directory())
        .assertSucceeded();
  }

  private static final class AnotherCluster implements FenceOwner {
    @Override
    public Usage usage() {
      return Usage.NEW;
    }

    @Override
    public Optional<FenceStamp> stamp() {
      return Optional.of(FenceStamp.newBuilder().setFounding(-1).setDatabase(1).build());
    }
  }
}
