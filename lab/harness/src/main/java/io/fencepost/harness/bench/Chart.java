package io.fencepost.harness.bench;

import com.google.common.html.HtmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Lines over the time of a run, with its faults marked, as SVG that needs no script. */
final class Chart {
  private static final int WIDTH = 1000;
  private static final int LEFT = 64;
  private static final int RIGHT = 980;
  private static final int TOP = 34;
  private static final int BOTTOM = 234;
  private static final int HEIGHT = 260;

  /** A value of NaN breaks the line. */
  record Point(double seconds, double value) {}

  record Line(String name, String colour, List<Point> points) {}

  private final List<Line> lines;
  private final double seconds;
  private final boolean isLogarithmic;
  private final List<Double> ticks = new ArrayList<>();
  private final StringBuilder svg = new StringBuilder();

  Chart(List<Line> lines, double seconds, boolean isLogarithmic) {
    this.lines = lines;
    this.seconds = seconds;
    this.isLogarithmic = isLogarithmic;
    var values =
        lines.stream()
            .flatMap(line -> line.points().stream())
            .mapToDouble(Point::value)
            .filter(value -> value > 0 && value < Report.INFINITE_MILLIS)
            .summaryStatistics();
    double most = Math.max(1, values.getMax());
    double least = Math.max(0.1, Math.min(values.getMin(), most / 2));
    double tick = isLogarithmic ? Math.pow(10, Math.floor(Math.log10(least))) : 0;
    ticks.add(tick);
    while (tick < most) {
      tick = isLogarithmic ? tick * 10 : tick + roundStep(most / 4);
      ticks.add(tick);
    }
  }

  String draw(String title, List<Report.Fault> faults) {
    add("<svg viewBox='0 0 %d %d' role='img' aria-label='%s'>", WIDTH, HEIGHT, escape(title));
    for (double tick : ticks) {
      add("<line x1='%d' x2='%d' y1='%.1f' y2='%<.1f'/>", LEFT, RIGHT, y(tick));
      add("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 8, y(tick) + 4, label(tick));
    }
    for (double at = 0; at <= seconds; at += roundStep(seconds / 12)) {
      add("<text x='%.1f' y='%d' text-anchor='middle'>%s s</text>", x(at), BOTTOM + 18, label(at));
    }
    for (int i = 0; i < faults.size(); i++) {
      mark(faults.get(i), /* row= */ i % 2);
    }
    lines.forEach(this::trace);
    return svg.append("</svg>\n").toString();
  }

  static String escape(String text) {
    return HtmlEscapers.htmlEscaper().escape(text);
  }

  private void mark(Report.Fault fault, int row) {
    double from = x(fault.at());
    int top = 2 + 14 * row;
    add(
        "<g class='fault'><rect x='%.1f' y='%d' width='%.1f' height='%d'/>",
        from, TOP, x(fault.until()) - from, BOTTOM - TOP);
    add("<line x1='%.1f' x2='%<.1f' y1='%d' y2='%d'/>", from, top, BOTTOM);
    add(
        "<text x='%.1f' y='%d'>%s</text></g>",
        from + 4, top + 10, escape(fault.kind() + " " + fault.target()));
  }

  private void trace(Line line) {
    add("<path stroke='%s' d='", line.colour());
    boolean isDrawing = false;
    for (Point point : line.points()) {
      if (!Double.isNaN(point.value())) {
        // The empty stroke after a move shows a point that has no neighbours.
        add(isDrawing ? "L%.1f %.1f" : "M%.1f %.1fh0", x(point.seconds()), y(point.value()));
      }
      isDrawing = !Double.isNaN(point.value());
    }
    add("'><title>%s</title></path>", escape(line.name()));
  }

  private double x(double at) {
    return LEFT + (RIGHT - LEFT) * Math.min(1, at / seconds);
  }

  private double y(double value) {
    double lowest = ticks.get(0);
    double highest = ticks.get(ticks.size() - 1);
    double shown = Math.max(lowest, Math.min(highest, value));
    double share =
        isLogarithmic ? Math.log(shown / lowest) / Math.log(highest / lowest) : shown / highest;
    return BOTTOM - (BOTTOM - TOP) * share;
  }

  @FormatMethod
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values));
  }

  /** The least of 1, 2, 5, 10, 20 and so on that is at least {@code step}. */
  private static double roundStep(double step) {
    double unit = Math.pow(10, Math.floor(Math.log10(step)));
    return unit * (step <= unit ? 1 : step <= 2 * unit ? 2 : step <= 5 * unit ? 5 : 10);
  }

  private static String label(double value) {
    return new DecimalFormat("#,##0.##", DecimalFormatSymbols.getInstance(Locale.ROOT))
        .format(value);
  }
}
