package io.fencepost.harness.demo;

import java.io.PrintWriter;
import java.util.Locale;

/** Lays out the story, and counts the claims that turned out false. Any thread may call it. */
final class Narrator {
  private static final int WIDTH = 88;
  private static final String INDENT = "   ";
  private static final String BOLD = "1";
  private static final String RED = "1;31";
  private static final String GREEN = "32";
  private static final String YELLOW = "33";
  private static final String CYAN = "36";

  private final PrintWriter out;
  private final boolean colour;
  private int failures;
  private boolean silent;

  Narrator(PrintWriter out, boolean colour) {
    this.out = out;
    this.colour = colour;
  }

  void heading(String title) {
    print("\n" + paint(BOLD, title + "\n" + "-".repeat(title.length())));
  }

  /** A paragraph that sets the scene. */
  void explain(String text, Object... values) {
    print(INDENT + wrap(format(text, values), INDENT) + "\n");
  }

  /** One thing that someone did, or saw. */
  void event(String actor, String text, Object... values) {
    print(INDENT + paint(CYAN, "%-11s".formatted(actor)) + " " + format(text, values));
  }

  /** States what must be true by now, and fails the demo if it is not. */
  synchronized void check(boolean holds, String claim, Object... values) {
    if (holds) {
      verdict(GREEN, "OK", format(claim, values));
    } else {
      failures++;
      verdict(RED, "FAILED", "Expected: " + format(claim, values));
    }
  }

  /** Points out damage that the story meant to do. */
  void alarm(String text, Object... values) {
    verdict(YELLOW, "LOST", format(text, values));
  }

  void blankLine() {
    print("");
  }

  synchronized boolean allChecksHeld() {
    return failures == 0;
  }

  /** Has the last word. What an interrupted act goes on to say would only mislead. */
  synchronized void end(String text) {
    print("\n" + text);
    silent = true;
  }

  private void verdict(String style, String label, String text) {
    String margin = " ".repeat(INDENT.length() + 12);
    print(INDENT + paint(style, "%-11s".formatted(label)) + " " + wrap(text, margin));
  }

  private synchronized void print(String line) {
    if (!silent) {
      out.println(line);
      out.flush();
    }
  }

  private String paint(String style, String text) {
    return colour ? "\033[" + style + "m" + text + "\033[0m" : text;
  }

  private static String format(String text, Object... values) {
    return String.format(Locale.ROOT, text, values);
  }

  /** Breaks the text at spaces, and starts every line after the first with the margin. */
  private static String wrap(String text, String margin) {
    StringBuilder lines = new StringBuilder();
    int column = margin.length();
    for (String word : text.strip().split("\\s+", -1)) {
      if (!lines.isEmpty()) {
        boolean fits = column + 1 + word.length() <= WIDTH;
        lines.append(fits ? " " : "\n" + margin);
        column = fits ? column + 1 : margin.length();
      }
      lines.append(word);
      column += word.length();
    }
    return lines.toString();
  }
}
