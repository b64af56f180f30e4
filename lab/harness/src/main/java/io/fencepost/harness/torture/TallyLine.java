package io.fencepost.harness.torture;

import io.fencepost.harness.check.HighWater;
import io.fencepost.harness.check.HighWater.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What one call of {@code update} told a {@link TallyClient}, as a line of its log. Times are those
 * of the history's clock, which all processes of a machine share.
 *
 * @param count what the call wrote, or what its function saw if it wrote nothing
 */
record TallyLine(
    Kind kind, String entity, int count, long version, long beganMicros, long endedMicros) {
  /** Each process sets its clock by itself. */
  private static final long SKEW_MICROS = 1_000;

  enum Kind {
    SAVED,
    UNCHANGED,
    THREW
  }

  static boolean isOne(String line) {
    return line.matches("(SAVED|UNCHANGED|THREW) \\S+( \\d+){4}");
  }

  static TallyLine parse(String line) {
    String[] words = line.split(" ", -1);
    return new TallyLine(
        Kind.valueOf(words[0]),
        words[1],
        Integer.parseInt(words[2]),
        Long.parseLong(words[3]),
        Long.parseLong(words[4]),
        Long.parseLong(words[5]));
  }

  /** Describes each call that was told less than some call had been told before it began. */
  static List<String> stale(List<TallyLine> lines) {
    Map<String, List<TallyLine>> byEntity =
        lines.stream()
            .collect(Collectors.groupingBy(TallyLine::entity, TreeMap::new, Collectors.toList()));
    List<String> stale = new ArrayList<>();
    for (List<TallyLine> ofEntity : byEntity.values()) {
      List<Mark> marks = new ArrayList<>();
      ofEntity.forEach(line -> marks.add(new Mark(line.endedMicros, line.version, line)));
      HighWater told = new HighWater(marks);
      for (TallyLine line : ofEntity) {
        Mark newer = told.above(line.version, line.beganMicros - SKEW_MICROS);
        if (newer != null) {
          stale.add("stale answer to a client process: " + line + ", after " + newer.witness());
        }
      }
    }
    return stale;
  }

  @Override
  public String toString() {
    return kind
        + " "
        + entity
        + " "
        + count
        + " "
        + version
        + " "
        + beganMicros
        + " "
        + endedMicros;
  }
}
