package io.fencepost.targets.jdbc.values;

import com.google.common.base.CharMatcher;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Dates and times as ISO 8601 and the servers spell them. Nothing here knows a time zone. */
public final class Times {
  private static final int DATE = 1;
  private static final int MINUTES = 2;
  private static final int SECONDS = 3;
  private static final int FRACTION = 4;
  private static final int OFFSET = 5;
  private static final int ERA = 6;
  private static final Pattern TIME =
      Pattern.compile(
          "(?:(\\d{4,7}-\\d\\d-\\d\\d)[T ])?(\\d{2,3}:\\d\\d)(?::(\\d\\d)(?:\\.(\\d+))?)?"
              + "(Z|[+-]\\d\\d(?::?\\d\\d){0,2})?( BC)?");

  private static final Pattern DAY =
      Pattern.compile("(\\d{4,7})-(0\\d|1[0-2])-([0-2]\\d|3[01])( BC)?");
  private static final Set<String> ENDLESS = Set.of("infinity", "-infinity");

  /** Whether a column's times have an offset. */
  enum Offset {
    NONE,
    ALLOWED,
    NEEDED
  }

  private Times() {}

  /**
   * False only if no column of dates reads back so.
   *
   * @param mayBeAnyDay whether it may hold a day that the calendar lacks
   */
  static boolean mayBeDate(String text, boolean mayBeAnyDay) {
    Matcher day = DAY.matcher(text);
    if (!day.matches()) {
      return ENDLESS.contains(text);
    }
    int year = Integer.parseInt(day.group(1));
    int month = Integer.parseInt(day.group(2));
    return mayBeAnyDay
        || (month > 0
            && YearMonth.of(day.group(4) == null ? year : 1 - year, month)
                .isValidDay(Integer.parseInt(day.group(3))));
  }

  /** The same for a column of dates with times, and so many decimals of a second. */
  static boolean mayBeMoment(String text, int digits, Offset offset, boolean mayBeAnyDay) {
    Matcher time = TIME.matcher(text);
    if (!time.matches() || time.group(DATE) == null) {
      return offset == Offset.NEEDED ? ENDLESS.contains(text) : mayBeDate(text, mayBeAnyDay);
    }
    return mayBeDate(time.group(DATE) + Objects.toString(time.group(ERA), ""), mayBeAnyDay)
        && fractionOf(time).length() <= digits
        && offset != (time.group(OFFSET) == null ? Offset.NEEDED : Offset.NONE);
  }

  /**
   * Gives every time within the text one spelling. A moment with an offset is given in UTC, since
   * the server answers in its session's zone, which may differ from node to node.
   */
  static String normalize(String text) {
    return TIME.matcher(text)
        .replaceAll(time -> moment(time).map(at -> at.toInstant().toString()).orElse(spell(time)));
  }

  /** Empty unless the whole text is a date and a time with an offset. */
  public static Optional<OffsetDateTime> moment(String text) {
    Matcher time = TIME.matcher(text);
    return time.matches() ? moment(time) : Optional.empty();
  }

  static String withoutOffset(String text) {
    Matcher time = TIME.matcher(text);
    return time.matches() && time.start(OFFSET) > 0 ? text.substring(0, time.start(OFFSET)) : text;
  }

  private static Optional<OffsetDateTime> moment(MatchResult time) {
    if (time.group(DATE) == null || time.group(OFFSET) == null) {
      return Optional.empty();
    }
    try {
      String[] date = time.group(DATE).split("-", -1);
      int year = Integer.parseInt(date[0]);
      return Optional.of(
          OffsetDateTime.of(
              LocalDate.of(
                  time.group(ERA) == null ? year : 1 - year,
                  Integer.parseInt(date[1]),
                  Integer.parseInt(date[2])),
              LocalTime.parse(timeOfDay(time)),
              ZoneOffset.of(time.group(OFFSET))));
    } catch (DateTimeException notOne) {
      return Optional.empty();
    }
  }

  /** A date alone stands for its midnight. */
  private static String spell(MatchResult time) {
    String offset = Objects.toString(time.group(OFFSET), "").replace("Z", "+00");
    String clock = timeOfDay(time) + offset.replace(":", "").replaceFirst("(?<=\\d\\d)(00)+$", "");
    String date = time.group(DATE);
    String both = date == null ? clock : clock.equals("00:00:00") ? date : date + "T" + clock;
    return both + Objects.toString(time.group(ERA), "");
  }

  private static String fractionOf(MatchResult time) {
    return CharMatcher.is('0').trimTrailingFrom(Objects.toString(time.group(FRACTION), ""));
  }

  private static String timeOfDay(MatchResult time) {
    String fraction = fractionOf(time);
    return time.group(MINUTES)
        + ":"
        + Objects.toString(time.group(SECONDS), "00")
        + (fraction.isEmpty() ? "" : "." + fraction);
  }
}
