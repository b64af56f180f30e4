package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.cli.cluster.StatusText;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.status.ClusterStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorCommandsTest {
  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(TestCluster::outlastingStalls);

  private final LocalCluster nodes = CLUSTER.processes();
  private final HttpNode http = new HttpNode(nodes.process("node-1"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "events | [{\"database\": \"records\", \"type\": \"charge\", \"value\": 1}]",
        "wait_for | [\"records\"]",
        "pharmacy | {}",
        "version | 7",
        "version | null"
      })
  void editRefusesWhatItWouldNotHeed(String field, String value) {
    String printed = "{\"parts\": {\"records\": 1}, \"%s\": %s}".formatted(field, value);

    CommandRun edit =
        CommandRun.here("edit", "--dir=" + nodes.directory(), "unheeded", "--", "echo", printed);

    assertThat(edit.exitCode()).isEqualTo(1);
    assertThat(edit.err()).contains(field, "Nothing was written");
    assertThat(http.get("unheeded").status()).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource({
    "patch -hkQ7 {}, 2",
    "patch -VkQ7, 2",
    "patch -hV, 2",
    "patch patient/1 {} --idempotency-key -hkQ7, 2",
    "edit patient/1 grep -h parts, 2",
    "get -hkQ7, 2",
    "database give-up records -hkQ7 --token=1 --reason=typo --yes, 2",
    "database retry records -V, 2",
    "database give-up --help, 0",
    "patch -h, 0",
    "help patch, 0",
    "--version, 0"
  })
  void aCommandThatDidNothingExitsWith0OnlyIfItWasAskedForHelpAlone(String line, int exitCode) {
    assertThat(CommandRun.here((Object[]) line.split(" ")).exitCode()).isEqualTo(exitCode);
  }

  @Test
  void editWritesOnlyWhatDiffersAndNothingIfItsCommandFails() throws Exception {
    long first = http.lock("edited");
    http.commit("edited", first, "{\"records\": {\"dose\": 1.10}, \"pharmacy\": \"old\"}").ok();

    String out =
        run("edit", "edited", "--", "sh", "-c", "sed s/old/$FENCEPOST_TOKEN/")
            .assertSucceeded()
            .out();
    assertThat(run("edit", "edited", "--", "sh", "-c", "sed s/dose/lost/; exit 3").exitCode())
        .isNotZero();

    String version = out.replaceAll("\\D", "");
    assertThat(run("get", "edited").assertSucceeded().out())
        .contains(
            "\"version\":" + version,
            "\"records\":{\"dose\":1.10}",
            "\"pharmacy\":\"" + version + "\"");
    eventually().until(() -> CLUSTER.completeStatusOf("records").pending() == 0);
    assertThat(CLUSTER.store("records").get("edited").getToken()).isEqualTo(first);
  }

  @Test
  void getPrintsAnEscapeForAControlCharacter() throws Exception {
    http.commit("steering", http.lock("steering"), "{\"records\": \"\2332J\"}").ok();

    assertThat(run("get", "steering").assertSucceeded().out()).contains("\"\\u009b2J\"");
  }

  @Test
  void editGoesByTheSpellingOfNumbers() {
    http.commit("spelled", http.lock("spelled"), "{\"records\": [1.5], \"pharmacy\": 12.00}").ok();

    String edited = "{\"parts\": {\"records\": [1.50]}}";
    CommandRun.here("edit", "--dir=" + nodes.directory(), "spelled", "--", "echo", edited)
        .assertSucceeded();

    assertThat(http.get("spelled").response().body()).contains("[1.50]", "12.00");
  }

  @Test
  void editKeepsAnEscapeOfHalfASurrogatePair() {
    String cutShort = "{\"records\": [\"\\ud83d\\ude00\\ud83d\", \"old\"]}";
    http.commit("halved", http.lock("halved"), cutShort).ok();

    CommandRun.here("edit", "--dir=" + nodes.directory(), "halved", "--", "sed", "s/old/new/")
        .assertSucceeded();

    assertThat(http.get("halved").response().body()).contains("[\"😀\\ud83d\",\"new\"]");
  }

  @Test
  void patchPrintsTheChangedPartsAndGetFailsForAnUnwrittenEntity() throws Exception {
    assertThat(run("get", "patched").exitCode()).isNotZero();
    String patch =
        "{\"parts\": {\"records\": [{\"op\": \"increment\", \"path\": \"/n\", \"value\": 2}]}}";

    assertThat(run("patch", "patched", patch, "--if-version", "0").assertSucceeded().out())
        .contains("\"parts\":{\"records\":{\"n\":2}}");
  }

  @Test
  void patchTakesEventsWithoutParts() throws Exception {
    String events =
        "{\"events\": [{\"database\": \"records\", \"type\": \"order\", \"value\": 1}]}";

    run("patch", "ordered", events).assertSucceeded();

    assertThat(run("get", "ordered").assertSucceeded().out()).contains("\"parts\":{}");
    assertThat(run("patch", "ordered", events.replace("value", "valve")).err())
        .contains("Write the patch as");
  }

  @Test
  void lostOutputIsNoSuccessAndNoRefusal() {
    String patch =
        "{\"parts\": {\"records\": [{\"op\": \"add\", \"path\": \"/n\", \"value\": 7}]}}";
    String cluster = "--dir=" + nodes.directory();

    assertThat(withFullOutput("patch", cluster, "unseen", patch)).as("patch").isEqualTo(3);
    assertThat(withFullOutput("edit", cluster, "unseen", "--", "cat")).as("edit").isEqualTo(3);
    assertThat(withFullOutput("get", cluster, "unseen")).as("get").isEqualTo(74);
    assertThat(withFullOutput("patch", "--help")).as("help").isEqualTo(74);
    assertThat(http.get("unseen").response().body()).contains("\"n\":7");
  }

  private static int withFullOutput(String... arguments) {
    PrintStream realOut = System.out;
    PrintStream closed = new PrintStream(OutputStream.nullOutputStream(), true, UTF_8);
    closed.close();
    try {
      System.setOut(closed);
      return Main.commandLine().execute(arguments);
    } finally {
      System.setOut(realOut);
    }
  }

  @Test
  void aPausedDatabaseShowsItsLagUntilItIsResumed() throws Exception {
    run("database", "pause", "records").assertSucceeded();
    run("database", "cap", "records", "3000").assertSucceeded();
    TestCluster.patients(9).forEach(key -> http.increment(key.replace("/", "%2F")).ok());

    ClusterStatus status = ClusterStatus.fromJson(run("status", "--json").assertSucceeded().out());
    assertThat(status.databases().get(0).pending()).isGreaterThanOrEqualTo(9);
    assertThat(StatusText.of(status)).containsPattern("records +paused .*cap 3,000/s");

    run("database", "resume", "records").assertSucceeded();
    eventually().until(() -> CLUSTER.completeStatusOf("records").pending() == 0);
    assertThat(run("database", "pause", "recrods").err())
        .contains("The databases are: records, pharmacy");
  }

  @Test
  void theGuardIsOverriddenOnlyWithYesAndTokensThenLeap() throws Exception {
    long before = http.increment("guarded").ok().path("version").asLong();
    nodes.kill(nodes.nodes());
    nodes.launch("node-2");
    nodes.start("node-1");
    eventually()
        .until(
            () ->
                nodes
                    .status()
                    .path("nodes")
                    .findValuesAsText("state")
                    .equals(List.of("waiting", "waiting", "unreachable")));
    TestCluster.awaitReadinessForAnOverride(nodes);
    assertThat(run("status").assertSucceeded().out()).contains("waits for node-3", "ALARM");

    CommandRun unconfirmed = run("nodes", "override-guard");
    assertThat(unconfirmed.exitCode()).isNotZero();
    assertThat(unconfirmed.err()).contains("LOST FOR GOOD", "Silent: node-3");
    run("nodes", "override-guard", "--yes").assertSucceeded();

    nodes.awaitReady();
    assertThat(http.increment("guarded").ok().path("version").asLong())
        .isGreaterThan(before + (1L << 40));
    assertAPauseWaitsForWordOf("node-3");
    nodes.up();
  }

  /** Nothing tells a node that is stopped from a leader that is frozen. */
  private void assertAPauseWaitsForWordOf(String silent) throws Exception {
    CommandRun unconfirmed = run("database", "pause", "pharmacy");
    assertThat(unconfirmed.exitCode()).as("The exit code of pause").isEqualTo(Main.OUTCOME_UNKNOWN);
    assertThat(unconfirmed.err()).contains("add --stopped=" + silent + ".");
    run("database", "pause", "pharmacy", "--stopped", silent).assertSucceeded();
    run("database", "resume", "pharmacy").assertSucceeded();
  }

  private CommandRun run(String... arguments) throws IOException, InterruptedException {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add(all.contains("--") ? all.indexOf("--") : all.size(), "--dir=" + nodes.directory());
    return CommandRun.of(all.toArray());
  }
}
