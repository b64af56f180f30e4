package io.fencepost.targets.jdbc.mariadb;

import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.values.Times;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A TIMESTAMP is a moment, but MariaDB takes and shows it as a local time, and the hour in which
 * the clocks go back has two moments for each. So a field carries its offset, and a statement that
 * writes the moment which the server would not choose runs in a zone without such an hour. That
 * zone is the session's present offset, and not UTC, so that NOW() in the department's defaults and
 * triggers means what it always did. All others keep the session's zone, since triggers inherit it.
 *
 * @param sessionZone in which a field without an offset is meant
 * @param statementPrefix goes before an INSERT or UPDATE of one of the {@link #unspellable} moments
 */
record MariaDbTimestamps(String sessionZone, String statementPrefix) {
  static final MariaDbTimestamps NONE = new MariaDbTimestamps("", "");

  static final String SELECTED = "CONCAT(%1$s, '@', IFNULL(UNIX_TIMESTAMP(%1$s), 0))";

  /** The zero date cannot be converted, and takes the third place. */
  static final String PLACEHOLDER = "COALESCE(CONVERT_TZ(?, ?, @@time_zone), ?)";

  /** The server takes no offset beyond these. */
  private static final int LEAST_MINUTES = -779;

  private static final int MOST_MINUTES = 780;

  static Sql.Reply<List<MariaDbTimestamps>> of(Connection connection) {
    String sql = "SELECT @@time_zone, TIMESTAMPDIFF(MINUTE, UTC_TIMESTAMP(), NOW())";
    return Sql.queryLater(
        connection,
        sql,
        List.of(),
        row -> new MariaDbTimestamps(row.getString(1), prefixFor(row.getInt(2))));
  }

  /** Those of the fields for whose moment the session's zone has no local time of its own. */
  static Set<String> unspellable(Connection connection, List<String> fields) throws SQLException {
    String comesBack = "IF(UNIX_TIMESTAMP(CONVERT_TZ(?, '+00:00', @@time_zone)) = ?, 'y', 'n')";
    List<String> moments =
        fields.stream().distinct().filter(it -> Times.moment(it).isPresent()).toList();
    Set<String> found = new HashSet<>();
    for (List<String> piece : Sql.pieces(moments)) {
      List<Object> parameters = new ArrayList<>();
      for (String field : piece) {
        OffsetDateTime second = Times.moment(field).orElseThrow().withNano(0);
        parameters.addAll(List.of(inUtc(second), second.toEpochSecond()));
      }
      String sql = "SELECT CONCAT(" + Sql.repeat(comesBack, piece.size()) + ")";
      Step.RowVisitor keep =
          row -> {
            String answers = row.getString(1);
            IntStream.range(0, piece.size())
                .filter(i -> answers.charAt(i) == 'n')
                .forEach(i -> found.add(piece.get(i)));
          };
      Sql.queue(connection, Step.of(sql, parameters).eachRow(keep));
    }
    return moments.isEmpty() ? found : Sql.onceAnswered(connection, found).get();
  }

  /** Takes what {@link #SELECTED} gives. */
  static String fieldOf(String selected) {
    int at = selected.indexOf('@');
    String local = selected.substring(0, at).replace(' ', 'T');
    if (isZero(local)) {
      return local;
    }
    long seconds = new BigDecimal(selected.substring(at + 1)).longValue();
    long offset = LocalDateTime.parse(local).toEpochSecond(ZoneOffset.UTC) - seconds;
    return local + ZoneOffset.ofTotalSeconds(Math.toIntExact(offset));
  }

  static List<@Nullable Object> parametersOf(@Nullable String field, String sessionZone) {
    if (field == null || isZero(field)) {
      return Arrays.asList(null, sessionZone, field);
    }
    Optional<OffsetDateTime> moment = Times.moment(field);
    return moment.isEmpty()
        ? Arrays.asList(field, sessionZone, field)
        : Arrays.asList(inUtc(moment.get()), "+00:00", field);
  }

  private static String inUtc(OffsetDateTime moment) {
    return moment.atZoneSameInstant(ZoneOffset.UTC).format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
  }

  private static boolean isZero(String time) {
    return time.startsWith("0000-00-00");
  }

  /** Only MariaDB reads the comment. On MySQL, the second of two such moments is rejected. */
  private static String prefixFor(int offsetMinutes) {
    int minutes = Math.max(LEAST_MINUTES, Math.min(MOST_MINUTES, offsetMinutes));
    String offset = ZoneOffset.ofTotalSeconds(60 * minutes).getId().replace("Z", "+00:00");
    return "/*M! SET STATEMENT time_zone = '" + offset + "' FOR */ ";
  }
}
