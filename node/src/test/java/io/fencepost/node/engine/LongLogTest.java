package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The entries are so small that the log's bytes are never a reason to cut it. */
class LongLogTest {
  private static final String ENTRIES = "fencepost.log.entries";
  private static final int MOST_ENTRIES = 40;
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final String[] WORDS =
      IntStream.range(0, 10 * MOST_ENTRIES).mapToObj("word-%d"::formatted).toArray(String[]::new);

  @TempDir Path root;

  @AfterEach
  void forgetTheLimit() {
    System.clearProperty(ENTRIES);
  }

  @Test
  void everyIndexLevelsOffAndAFollowerThatWasAwayCatchesUp() {
    System.setProperty(ENTRIES, "" + MOST_ENTRIES);
    try (LocalEngines nodes = new LocalEngines(root, "a", "b", "c")) {
      nodes.commit(WORDS[0]);
      String away = nodes.followers().get(0);
      nodes.awaitWords(away, WORDS[0]);
      nodes.stop(away);
      List.of(WORDS).subList(1, WORDS.length).forEach(nodes::commit);
      NODES.stream().filter(it -> !it.equals(away)).forEach(it -> awaitShortLog(nodes, it));

      nodes.start(away);

      nodes.awaitWords(away, WORDS);
    }
  }

  @Test
  void aLogThatIsTooLongAlreadyOpensWholeAndIsThenCut() {
    try (LocalEngines nodes = new LocalEngines(root, "a", "b", "c")) {
      List.of(WORDS).forEach(nodes::commit);
      NODES.forEach(node -> nodes.awaitWords(node, WORDS));
      nodes.stop("a", "b", "c");

      System.setProperty(ENTRIES, "" + MOST_ENTRIES);
      NODES.forEach(nodes::start);

      NODES.forEach(node -> nodes.awaitWords(node, WORDS));
      NODES.forEach(node -> awaitShortLog(nodes, node));
    }
  }

  private static void awaitShortLog(LocalEngines nodes, String node) {
    eventually().until(() -> nodes.hostOn(node).state().base().index() > 9 * MOST_ENTRIES);
  }
}
