package io.fencepost.targets.jdbc.session;

import com.google.common.base.Throwables;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Statements that go to the server in one round trip, and run there in order. Their answers are
 * judged in that order too, and the first failure is the pipeline's. The server may have run later
 * statements all the same, so the transaction must then be rolled back.
 */
public final class Pipeline {
  private final List<Step> steps;
  private int passed;
  private @Nullable Throwable failure;
  private OptionalLong longestNanos = OptionalLong.empty();

  public Pipeline(List<Step> steps) {
    this.steps = steps;
  }

  public List<Step> steps() {
    return steps;
  }

  /** It throws nothing, since the driver has to read the other answers. */
  public void answered(Step step, @Nullable ResultSet rows, long rowsMet) {
    if (failure == null) {
      try {
        step.outcome().take(rows, rowsMet);
        passed++;
      } catch (SQLException | RuntimeException | Error thrown) {
        failure = thrown;
      }
    }
  }

  /** It counts as the answer to the first statement that has had none. */
  public void failed(SQLException complaint) {
    if (failure == null) {
      failure = passed < steps.size() ? steps.get(passed).rewording().apply(complaint) : complaint;
    }
  }

  /** The server has timed the statements, and none took longer. */
  public void noteLongest(long nanos) {
    longestNanos = OptionalLong.of(nanos);
  }

  OptionalLong longestNanos() {
    return longestNanos;
  }

  /** How many statements have not been seen to pass. */
  int unconfirmed() {
    return steps.size() - passed;
  }

  public void requireAllPassed() throws SQLException {
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw (SQLException) failure;
    }
    if (unconfirmed() != 0) {
      throw new SQLException("The server's answers do not match the statements.", "08P01");
    }
  }
}
