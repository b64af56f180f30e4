package io.fencepost.targets.jdbc;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import io.fencepost.targets.jdbc.Session.Isolation;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one way in which a transaction begins and ends. It lends a {@link Session} as a connection on
 * which no statement can run without Fencepost's settings. They travel with a transaction's first
 * statement if that comes from {@link Sql#run} or {@link Sql#ask}, and otherwise take a round trip.
 */
final class Transactions extends AbstractInvocationHandler {
  static final String NOTHING = "SELECT 1";

  /** In what state a session comes back. */
  enum Return {
    SOUND,
    CLOSED,
    /** Its server may still be working on the last thing that it was sent. */
    LOST
  }

  private final Session session;
  private final Consumer<Return> lender;
  private boolean isUnderWay;
  private boolean isSpoiled;
  private boolean isCut;
  private boolean isReturned;

  private Transactions(Session session, Consumer<Return> lender) {
    this.session = session;
    this.lender = lender;
  }

  /** Closing the connection rolls back what was not committed, and tells the lender. */
  static Connection on(Session session, Consumer<Return> lender) {
    return Reflection.newProxy(Connection.class, new Transactions(session, lender));
  }

  /** Of a connection that {@link #on} has made. */
  static Transactions of(Connection lent) {
    return (Transactions) Proxy.getInvocationHandler(lent);
  }

  /** Runs the statement only if it is the first of a transaction, and then gives its answer. */
  static Optional<String> beginWith(Connection connection, String sql) throws SQLException {
    return Proxy.isProxyClass(connection.getClass()) && !of(connection).isUnderWay
        ? Optional.of(of(connection).begin(Isolation.LATEST, sql))
        : Optional.empty();
  }

  /** Begins one whose reads all see one moment. Whatever was under way is rolled back. */
  String beginSnapshot(String first) throws SQLException {
    end(/* commits= */ false);
    return begin(Isolation.SNAPSHOT, first);
  }

  /** Nothing more is sent on it but its farewell. */
  void spoil() {
    isSpoiled = true;
  }

  /**
   * Frees the thread that uses it, unless it has gone back to its lender. Any thread may call it.
   */
  synchronized void cut() {
    if (!isReturned) {
      isCut = true;
      session.cut();
    }
  }

  @Override
  protected @Nullable Object handleInvocation(
      Object proxy, Method method, @Nullable Object[] arguments) throws Throwable {
    switch (method.getName()) {
      case "createStatement", "prepareStatement", "prepareCall", "setSavepoint" -> {
        if (!isUnderWay) {
          begin(Isolation.LATEST, NOTHING);
        }
      }
      case "commit", "rollback" -> {
        if (arguments.length == 0) {
          end(method.getName().equals("commit"));
          return null;
        }
      }
      case "close" -> {
        giveBack();
        return null;
      }
      default -> {}
    }
    try {
      return method.invoke(session.connection(), arguments);
    } catch (InvocationTargetException failed) {
      throw failed.getTargetException();
    }
  }

  private String begin(Isolation isolation, String first) throws SQLException {
    isUnderWay = true;
    return session.begin(isolation, first);
  }

  private void end(boolean commits) throws SQLException {
    if (isUnderWay) {
      isUnderWay = false;
      if (commits) {
        session.commit();
      } else {
        session.rollback();
      }
    }
  }

  private void giveBack() {
    Return state = Return.LOST;
    try {
      if (!isSpoiled) {
        end(/* commits= */ false);
      }
      if (!session.connection().isClosed()) {
        if (isSpoiled) {
          session.connection().close();
        }
        state = isSpoiled ? Return.CLOSED : Return.SOUND;
      }
    } catch (SQLException lost) {
      // The server rolls it back, and what was read or committed stands.
    } finally {
      synchronized (this) {
        isReturned = true;
        state = isCut ? Return.LOST : state;
      }
      lender.accept(state);
    }
  }
}
