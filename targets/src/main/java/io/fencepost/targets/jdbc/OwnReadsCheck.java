package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Tries a department's {@code read} and {@code keys} on its first rows. It quotes no key. */
record OwnReadsCheck(Dialect dialect, OwnReads reads) {
  private static final String SUBJECT = "reading";
  private static final int KEYS_LISTED = 200;
  private static final int ROWS_READ = 4;

  /** In place of the number that a key ends in. It still fits an INT. */
  private static final String UNLIKELY_NUMBER = "2147483646";

  /** It begins a transaction of its own. */
  List<Finding> run(Connection connection) throws SQLException {
    for (NamedStatement query : List.of(reads.read(), reads.keys())) {
      query.requireUsable();
    }
    String sql = reads.read().sql();
    dialect.inspector().vetOwn(connection, sql, NamedStatement.outline(dialect, sql));
    connection.rollback();
    dialect.beginSnapshot(connection);
    dialect.forbidWrites(connection);
    List<String> keys = reads.keysAfter(connection, "", KEYS_LISTED);
    List<Finding> findings = new ArrayList<>();
    List<String> tried = keys.subList(0, Math.min(ROWS_READ, keys.size()));
    for (String key : tried) {
      String flaw = flawOf(rowOf(connection, key));
      if (!flaw.isEmpty()) {
        findings.add(Findings.problem(SUBJECT, "One of the first keys cannot be read. " + flaw));
        break;
      }
    }
    if (makesUpAPart(connection, keys)) {
      findings.add(
          Findings.problem(
              SUBJECT,
              "The read statement gives a part for an entity that the database does not have, so every new entity would be parked. Let it give no row then. An aggregate needs GROUP BY or HAVING for that."));
    }
    if (findings.isEmpty()) {
      findings.add(
          Findings.good(
              SUBJECT,
              "The statements read and keys were run without the right to write, on %d of the rows."
                  .formatted(tried.size())));
    }
    return findings;
  }

  private boolean makesUpAPart(Connection connection, List<String> keys) throws SQLException {
    String like = keys.isEmpty() ? "" : keys.get(0);
    String stranger = like.replaceFirst("\\d*$", UNLIKELY_NUMBER);
    try {
      return !keys.contains(stranger) && !rowOf(connection, stranger).getValue().isEmpty();
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) != FailureKind.REJECTION) {
        throw failure;
      }
      return false; // Its keys have another form.
    }
  }

  private HeldRow rowOf(Connection connection, String key) throws SQLException {
    List<HeldRow> asked = List.of(HeldRow.newBuilder().setEntity(key).build());
    return reads.withValues(connection, asked).get(0);
  }

  private static String flawOf(HeldRow row) {
    if (!row.getUnfit().isEmpty()) {
      return row.getUnfit();
    } else if (row.getValue().isEmpty()) {
      return "The keys statement lists it, but read gives no part for it.";
    }
    try {
      Fields.parse(row.getValue().toStringUtf8());
      return "";
    } catch (RejectedValue notJson) {
      return String.valueOf(notJson.getMessage());
    }
  }
}
