package io.fencepost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The manual's examples print what it shows, also with the client of an earlier version. */
class ReadmeTest {
  private static final String TOKENS = "(\"token\"|\"version\"):[1-9]\\d*";
  private static final String EARLIER = "37e73a2e";

  /** Every kind of call, from many threads and through a leader's death. It prints two sums. */
  private static final String CROWD =
      """
      Options patient = Options.DEFAULTS.withTimeout(java.time.Duration.ofMinutes(2));
      try (Fencepost fencepost = Fencepost.builder("%s").options(patient).connect()) {
        try (Grant grant = fencepost.lock("bed/0")) {
          grant.commit(Change.put("billing", "1000"));
        }
        IntStream.range(0, 600).parallel().forEach(call -> {
          if (call == 100) {
            ProcessHandle.of(%d).orElseThrow().destroyForcibly();
          }
          String bed = "bed/" + call %% 100;
          fencepost.update(bed, record -> Change.put(
              "billing", "" + (record.part("billing").map(Integer::parseInt).orElse(0) + 1)));
          fencepost.patch("ward", Patch.create().increment("records", "/n", 1)
              .idempotencyKey("call-" + call / 2));
        });
        System.out.println(IntStream.range(0, 100).map(bed ->
            Integer.parseInt(fencepost.get("bed/" + bed).part("billing").orElseThrow())).sum());
        System.out.println(fencepost.get("ward").part("records").orElseThrow());
      }
      """;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec -> TestCluster.outlastingStalls(spec.databases("records", "pharmacy", "billing")));

  @TempDir Path folder;

  /** One story, which ends with the death of a node. */
  @Test
  void theExamplesWorkAndSoDoesAnEarlierClient() throws Exception {
    cluster.processes().operator().awaitRest(TestCluster.PATIENCE);
    followTheConsole();

    assertThat(run(block("java"), System.getProperty("java.class.path"))).isEqualTo(block("text"));

    repeatTheExamplesWithEvents();

    String earlier =
        MoreFiles.listFiles(OtherBuild.of(EARLIER).jars()).stream()
            .map(Path::toString)
            .collect(Collectors.joining(":"));
    assertThat(run(block("java").replace("patient/", "earlier/"), earlier))
        .isEqualTo(block("text"));
    String crowd =
        CROWD.formatted(
            cluster.processes().endpoints(), cluster.processes().process("node-2").pid());
    assertThat(run(crowd, earlier).lines()).containsExactly("1600", "{\"n\":300}");
    assertThat(cluster.processes().isAlive("node-2")).isFalse();
  }

  /** As the page says, it commits with the token that it was given. */
  private void followTheConsole() throws Exception {
    List<String> lines = block("console").lines().filter(line -> !line.isEmpty()).toList();
    String setUp = lines.get(0).substring(2);
    String token = "";
    for (int at = 1; at < lines.size(); at += 2) {
      String command = lines.get(at).substring(2).replace("\"token\": 1", "\"token\": " + token);
      String answer = StoredCluster.shell("bash", "-ec", setUp + "\n" + command).strip();
      token = new ObjectMapper().readTree(answer).path("token").asText(token);
      assertThat(answer.replaceAll(TOKENS, "$1"))
          .isEqualTo(lines.get(at + 1).replaceAll(TOKENS, "$1"));
    }
  }

  /** As an application would that had learned of no outcome. */
  private void repeatTheExamplesWithEvents() throws Exception {
    String twice =
        """
        try (Fencepost fencepost = Fencepost.connect("%s")) {
          String order = "1";
          for (int attempt = 0; attempt < 2; attempt++) { %s }
          long version = fencepost.get("patient/42").version();
          fencepost.awaitDelivery("patient/42", version, "billing", "pharmacy");
        }
        """
            .formatted(
                cluster.processes().endpoints(),
                String.join("", blocks("docs/applications.md", "java")));
    run(twice.replace("patient/42", "charged"), System.getProperty("java.class.path"));

    assertThat(updatesWithEvents("billing")).isEqualTo(2);
    assertThat(updatesWithEvents("pharmacy")).isEqualTo(1);
  }

  private long updatesWithEvents(String database) throws Exception {
    return CommandRun.of(
            "store", "history", "--address", cluster.processes().process(database).address())
        .assertSucceeded()
        .out()
        .lines()
        .filter(line -> line.contains("\"events\""))
        .count();
  }

  private String run(String statements, String classPath) throws Exception {
    String program =
        """
        import io.fencepost.client.*;
        import java.util.stream.*;
        class Example { public static void main(String[] none) throws Exception { %s } }
        """
            .formatted(statements);
    return StoredCluster.shell(
        Path.of(System.getProperty("java.home"), "bin", "java"),
        "-XX:TieredStopAtLevel=1",
        "-cp",
        classPath,
        Files.writeString(folder.resolve("Example.java"), program));
  }

  private String block(String language) throws IOException {
    return blocks("docs/start.md", language).get(0);
  }

  private List<String> blocks(String page, String language) throws IOException {
    String address = cluster.processes().process("node-1").address();
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(Files.readString(Path.of("..", page)))
        .results()
        .map(block -> block.group(1).replace("127.0.0.1:7400", address))
        .toList();
  }
}
