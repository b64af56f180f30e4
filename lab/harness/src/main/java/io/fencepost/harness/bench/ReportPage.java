package io.fencepost.harness.bench;

import static io.fencepost.harness.bench.Chart.escape;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import io.fencepost.harness.bench.Chart.Line;
import io.fencepost.harness.bench.Chart.Point;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/** A report as one HTML file, with charts over time. It has no scripts, and requests nothing. */
public final class ReportPage {
  /** Okabe and Ito's, which the colour-blind can tell apart. */
  private static final List<String> COLOURS =
      List.of("#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00");

  private static final String OTHERS_COLOUR = "#9aa5b466";
  private static final int NAMED_DATABASES = 3;
  private static final int MOST_POINTS = 600;
  private static final int WINDOWS_A_SECOND = 10;

  private final Report report;
  private final StringBuilder page = new StringBuilder();

  private ReportPage(Report report) {
    this.report = report;
  }

  /** Writes {@code NAME.html} beside {@code NAME.json}, and gives its path. */
  public static Path writeBeside(Path json, Report report) throws IOException {
    String name = json.getFileName().toString().replaceFirst("\\.json$", "");
    return Files.writeString(json.resolveSibling(name + ".html"), new ReportPage(report).render());
  }

  private String render() throws IOException {
    page.append(
        """
        <!doctype html>
        <html lang="en">
        <meta charset="utf-8">
        <meta name="viewport" content="width=device-width">
        <link rel="icon" href="data:,">
        <title>%1$s: Fencepost benchmark</title>
        <style>%2$s</style>
        <h1>%1$s</h1>
        <div class="verdict %3$s">%4$s</div>
        """
            .formatted(
                escape(ReportTable.title(report)),
                Resources.toString(Resources.getResource(ReportPage.class, "report.css"), UTF_8),
                report.verdict().ok() ? "clean" : "broken",
                escape(report.verdict().toString())));
    if (report.highestRate() != null) {
      page.append(
          "<p>Highest rate: %,d a second. The charts show the last step.</p>\n"
              .formatted(report.highestRate()));
    }
    chart(
        "Latency",
        "The p99 in ms, by the time that operations were due. Where over 1% failed, it is at the top.",
        streams(ReportPage::worstWait),
        true);
    chart(
        "Throughput",
        "Operations a second that succeeded, by the time of their answer.",
        streams(ReportPage::rate),
        false);
    chart(
        "Stolen time",
        "The cores that the host took from the worst machine. Waits that rise with this say little of the code.",
        streams(
            windows ->
                windows.stream().mapToDouble(Report.StreamWindow::stolenCores).max().orElse(0)),
        false);
    if (report.peer() == null) {
      chartDatabases();
    }
    return page + "<h2>Figures</h2>\n<pre>" + escape(ReportTable.of(report)) + "</pre>\n</html>\n";
  }

  private void chartDatabases() {
    chart(
        "Lag",
        "The p99 in ms from acknowledged to applied, for the writes acknowledged in the second before.",
        databases(1, window -> Objects.requireNonNullElse(window.lagP99Ms(), Double.NaN)),
        true);
    chart(
        "Backlog",
        "Writes acknowledged but not yet applied, by each database's own record.",
        databases(0, window -> (double) window.pending()),
        false);
  }

  private void chart(String title, String meaning, List<Line> lines, boolean isLogarithmic) {
    page.append("<h2>%s</h2>\n<p>%s</p>\n<p>".formatted(title, meaning));
    lines.stream()
        .map(
            line ->
                key(line.colour(), line.colour().equals(OTHERS_COLOUR) ? "others" : line.name()))
        .distinct()
        .forEach(page::append);
    // The first lines matter most, so they are drawn last, on top.
    Chart chart = new Chart(Lists.reverse(lines), seconds(), isLogarithmic);
    page.append("</p>\n").append(chart.draw(title, report.faults()));
  }

  /** A long run's windows are joined, so that the file stays small. */
  private List<Line> streams(ToDoubleFunction<List<Report.StreamWindow>> figure) {
    int joined = (int) Math.ceil(seconds() * WINDOWS_A_SECOND / MOST_POINTS);
    List<Line> lines = new ArrayList<>();
    report
        .streams()
        .forEach(
            (name, stream) -> {
              List<Point> points =
                  Lists.partition(stream.windows(), joined).stream()
                      .map(windows -> new Point(windows.get(0).at(), figure.applyAsDouble(windows)))
                      .toList();
              lines.add(new Line(name, COLOURS.get(lines.size() % COLOURS.size()), points));
            });
    return lines;
  }

  /** Those that fell furthest behind get a colour. */
  private List<Line> databases(int laterSeconds, ToDoubleFunction<Report.DatabaseWindow> figure) {
    var databases = new ArrayList<>(report.databases().entrySet());
    databases.sort(Comparator.comparingLong(database -> -database.getValue().peakPending()));
    List<Line> lines = new ArrayList<>();
    for (var database : databases) {
      String colour = lines.size() < NAMED_DATABASES ? COLOURS.get(lines.size()) : OTHERS_COLOUR;
      List<Point> points =
          database.getValue().windows().stream()
              .map(window -> new Point(window.at() + laterSeconds, figure.applyAsDouble(window)))
              .toList();
      lines.add(new Line(database.getKey(), colour, points));
    }
    return lines;
  }

  /** The databases' windows go on until the queues have drained. */
  private double seconds() {
    int trafficSeconds =
        report.streams().values().stream()
            .flatMap(stream -> stream.windows().stream())
            .mapToInt(window -> (int) Math.ceil(window.at()))
            .reduce(1, Math::max);
    return report.databases().values().stream()
        .mapToInt(database -> database.windows().size() - 1)
        .reduce(trafficSeconds, Math::max);
  }

  private static double worstWait(List<Report.StreamWindow> windows) {
    return windows.stream()
        .filter(window -> window.completed() + window.failed() > 0)
        .mapToDouble(Report.StreamWindow::p99Ms)
        .max()
        .orElse(Double.NaN);
  }

  private static double rate(List<Report.StreamWindow> windows) {
    return WINDOWS_A_SECOND
        * windows.stream().mapToLong(Report.StreamWindow::answered).average().orElse(0);
  }

  private static String key(String colour, String name) {
    return "<span class='key'><i style='background:%s'></i>%s</span> "
        .formatted(colour, escape(name));
  }
}
