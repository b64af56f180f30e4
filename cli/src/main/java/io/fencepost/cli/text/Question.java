package io.fencepost.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Locale;
import java.util.Set;
import picocli.CommandLine.Option;

/** Asks before something that cannot be undone. */
public final class Question {
  // It lets a script run the command. It is off because the step cannot be taken back, so give it
  // only in scripts. No gain was measured, and it has no journal entry.
  @Option(names = "--yes", description = "Skips the question.")
  private boolean yes;

  /** Returns only if the operator agrees. */
  public void confirm(String consequence) throws IOException {
    if (yes) {
      return;
    }
    System.err.print(consequence + " Go on? [y/N] ");
    String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    if (answer == null) {
      System.err.println();
    }
    if (answer == null || !Set.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT))) {
      throw new IllegalStateException("Nothing was changed. Answer y, or give --yes.");
    }
  }
}
