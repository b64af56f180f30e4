package io.fencepost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fencepost.cli.database.ImportProgress;
import io.fencepost.cli.entity.RecordJson;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.UnfitRow;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever can write a department's row must not be able to steer the operator's terminal. */
class TerminalEscapesTest {
  private static final String WIPE_SCREEN = "\033[2J";

  @Test
  void anUnfitRowTakesOneLineWithNoControlCharacter() {
    UnfitRow.Builder row =
        UnfitRow.newBuilder().setEntity("a\tb\n" + WIPE_SCREEN).setReason("why" + WIPE_SCREEN);
    PrintStream realOut = System.out;
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (ImportProgress progress = new ImportProgress("lab")) {
      System.setOut(new PrintStream(out, true, UTF_8));
      progress.add(1, AdoptResponse.newBuilder().addUnfit(row).build());
    } finally {
      System.setOut(realOut);
    }

    assertThat(out.toString(UTF_8).lines()).as("the unfit rows").contains("a?b??[2J\twhy?[2J");
  }

  @Test
  void aRowThatIsShownAsJsonHasEscapesInstead() {
    ObjectNode shown = JsonNodeFactory.instance.objectNode();
    shown.putRawValue("row", RecordJson.onOneLine("\"\\\\\2332J\""));

    assertThat(new String(RecordJson.printableLine(shown), UTF_8))
        .as("the row")
        .isEqualTo("{\"row\":\"\\\\\\u009b2J\"}\n");
  }

  @Test
  void norDoesAFailureQuoteOne(@TempDir Path folder) {
    CommandRun run = CommandRun.here("status", "--dir", folder.resolve(WIPE_SCREEN));

    assertThat(run.err()).contains("?[2J").doesNotContain(WIPE_SCREEN);
  }
}
