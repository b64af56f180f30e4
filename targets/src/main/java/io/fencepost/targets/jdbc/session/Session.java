package io.fencepost.targets.jdbc.session;

import io.fencepost.targets.jdbc.Handover;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a server. A pooler may run each of its transactions in another of the server's
 * sessions, which other programs use too. So a transaction brings all the settings that it needs,
 * and takes them away again.
 */
public interface Session {
  /** From the weakest to the strictest. */
  enum Isolation {
    /** A lock must return the latest token, and must not cover the gaps between rows. */
    LATEST("read committed"),
    SNAPSHOT("repeatable read"),
    SERIALIZABLE("serializable");

    public final String sql;

    Isolation(String sql) {
      this.sql = sql;
    }

    /** As either server spells it. No delivery may act on what is not committed. */
    public static Isolation named(String name) {
      return Stream.of(values())
          .filter(it -> it.sql.equalsIgnoreCase(name.replace('-', ' ')))
          .findFirst()
          .orElse(LATEST);
    }
  }

  /** The driver's own. */
  Connection connection();

  /** That of a new session of the account. */
  Isolation departmentsIsolation();

  Handover handover();

  /** Between transactions: whether it answers, and a new login would find the same defaults. */
  boolean isCurrent() throws SQLException;

  /**
   * Runs the statements in one round trip, and tells the pipeline what became of each.
   *
   * @param beginning that of the transaction which they begin, or null if one is under way
   */
  void send(@Nullable Isolation beginning, Pipeline pipeline) throws SQLException;

  void commit() throws SQLException;

  void rollback() throws SQLException;

  /** Present if this may follow other steps, and leaves {@link #rollback} nothing to send. */
  default Optional<Step> rollbackAsStep() {
    return Optional.empty();
  }

  /** Closes the socket, and sends nothing to anyone. Any thread may call it. */
  void cut();

  /**
   * What the server knows this one's work by. No other session has it, on any server at any time.
   * Empty if there is no such thing.
   */
  Optional<String> mark();

  /**
   * Which of these marks, whose connections were lost or cut, the server is still working for. It
   * is told to end that work, where that helps.
   *
   * @param transaction this session, as {@link Transactions} lends it
   */
  Set<String> stillAtWork(Connection transaction, Set<String> marks) throws SQLException;
}
