package io.fencepost.cli.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Columns of text for a terminal. A heading that ends in ">" puts its column flush right. */
public final class TextTable {
  private final List<String> headings;
  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    this.headings = List.of(headings);
    rows.add(this.headings.stream().map(heading -> heading.replace(">", "")).toList());
  }

  public void add(Object... cells) {
    rows.add(Arrays.stream(cells).map(TextTable::text).toList());
  }

  /** Keys and messages come from outside, and must not be able to steer the terminal. */
  public static String printable(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  private static String text(Object cell) {
    return cell instanceof Long count
        ? String.format(Locale.ROOT, "%,d", count)
        : printable(cell.toString());
  }

  @Override
  public String toString() {
    int[] widths = new int[headings.size()];
    Arrays.setAll(
        widths, column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0));
    StringBuilder table = new StringBuilder();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        String padding = " ".repeat(widths[column] - cell.length());
        line.append(headings.get(column).endsWith(">") ? padding + cell : cell + padding)
            .append("  ");
      }
      table.append(line.toString().stripTrailing()).append('\n');
    }
    return table.toString();
  }
}
