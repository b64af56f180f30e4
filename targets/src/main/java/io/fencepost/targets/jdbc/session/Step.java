package io.fencepost.targets.jdbc.session;

import static java.util.Objects.requireNonNull;

import io.fencepost.targets.jdbc.Handover.Settings;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A statement of a {@link Pipeline}, and what is to be done with its answer. That is done while
 * later answers are still arriving, and so must not use the connection.
 *
 * @param rewording makes what is thrown of the server's complaint
 * @param streams whether its rows may be too large to be in memory together. Only MariaDB's driver
 *     can hand them over a few at a time without asking the server again
 */
public record Step(
    String sql,
    List<?> parameters,
    Outcome outcome,
    UnaryOperator<SQLException> rewording,
    boolean streams,
    Settings settings) {

  /** If the SQL gives several answers, this gets the last. */
  public interface Outcome {
    void take(@Nullable ResultSet rows, long rowsMet) throws SQLException;
  }

  public interface RowVisitor {
    void visit(ResultSet row) throws SQLException;
  }

  public interface CountCheck {
    void check(long rowsMet) throws SQLException;
  }

  public static Step of(String sql, List<?> parameters) {
    return new Step(
        sql, parameters, (rows, rowsMet) -> {}, UnaryOperator.identity(), false, Settings.OWN);
  }

  public static Step of(String sql) {
    return of(sql, List.of());
  }

  public Step eachRow(RowVisitor visitor) {
    return then(
        (rows, rowsMet) -> {
          while (requireNonNull(rows).next()) {
            visitor.visit(rows);
          }
        });
  }

  public Step counting(CountCheck check) {
    return then((rows, rowsMet) -> check.check(rowsMet));
  }

  public Step then(Outcome next) {
    Outcome both =
        (rows, rowsMet) -> {
          outcome.take(rows, rowsMet);
          next.take(rows, rowsMet);
        };
    return new Step(sql, parameters, both, rewording, streams, settings);
  }

  public Step failingAs(UnaryOperator<SQLException> otherWords) {
    return new Step(sql, parameters, outcome, otherWords, streams, settings);
  }

  public Step streaming() {
    return new Step(sql, parameters, outcome, rewording, true, settings);
  }

  public Step asDepartments() {
    return under(Settings.DEPARTMENTS);
  }

  public Step under(Settings other) {
    return new Step(sql, parameters, outcome, rewording, streams, other);
  }
}
