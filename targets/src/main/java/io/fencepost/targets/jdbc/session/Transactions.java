package io.fencepost.targets.jdbc.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import io.fencepost.targets.jdbc.session.Session.Isolation;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one way in which a transaction begins and ends. It lends a {@link Session} as a connection on
 * which no statement can run without Fencepost's settings. They travel with a transaction's first
 * statement if that comes from {@link Sql}, and otherwise take a round trip.
 *
 * <p>Statements may be queued. They are sent, as one {@link Pipeline}, before anything else is done
 * with the connection. If one fails, so does all that follows until a rollback, since the code that
 * happened to send it may take the failure for one of its own and go on.
 */
public final class Transactions extends AbstractInvocationHandler {
  private static final String NOTHING = "SELECT 1";

  /** In what state a session comes back. */
  public enum Return {
    SOUND,
    CLOSED,
    /** Its server may still be working on the last thing that it was sent. */
    LOST
  }

  private final Session session;
  private final Consumer<Return> lender;
  private final List<Step> queued = new ArrayList<>();
  private final Map<Object, Object> known = new HashMap<>();
  private Isolation least = Isolation.LATEST;
  private Isolation isolation = Isolation.LATEST;
  private @Nullable Pipeline failed;
  private @Nullable SecondConnection second;
  private long longestNanos;
  private boolean isUnderWay;
  private boolean isSpoiled;
  private boolean isCut;
  private boolean isReturned;

  private Transactions(Session session, Consumer<Return> lender) {
    this.session = session;
    this.lender = lender;
  }

  /** Closing the connection rolls back what was not committed, and tells the lender. */
  public static Connection on(Session session, Consumer<Return> lender) {
    return Reflection.newProxy(Connection.class, new Transactions(session, lender));
  }

  /** Of a connection that {@link #on} has made. */
  public static Transactions of(Connection lent) {
    return (Transactions) Proxy.getInvocationHandler(lent);
  }

  /** Whether a statement on that connection would share its round trip with others. */
  static boolean hasUnsent(Connection connection) {
    return Proxy.isProxyClass(connection.getClass())
        && !(of(connection).isUnderWay && of(connection).queued.isEmpty());
  }

  /** The reads of the next all see one moment. Whatever was under way is rolled back. */
  public void beginSnapshot() throws SQLException {
    begin(Isolation.SNAPSHOT);
  }

  /** Whatever was under way is rolled back. */
  public void begin(Isolation ofNext) throws SQLException {
    end(/* commits= */ false);
    isolation = Comparators.max(ofNext, least);
  }

  /** For the rest of the loan. A weaker transaction that is under way is rolled back. */
  public void isolateAtLeastAs(Isolation wanted) throws SQLException {
    boolean isWeaker = isolation.compareTo(wanted) < 0;
    least = wanted;
    if (isWeaker) {
      begin(wanted);
    }
  }

  /** That of the transaction under way, or else of the next. */
  public Isolation isolation() {
    return isolation;
  }

  /** For what it knows. Nothing may be sent on it directly. */
  public Session session() {
    return session;
  }

  void setSecond(SecondConnection beside) {
    second = beside;
  }

  SecondConnection second() {
    return requireNonNull(second);
  }

  public boolean isInSnapshot() {
    return isUnderWay && isolation == Isolation.SNAPSHOT;
  }

  public void timeAnew() {
    longestNanos = 0;
  }

  /** No statement that was queued has taken longer, since {@link #timeAnew}. */
  public long longestNanos() {
    return longestNanos;
  }

  void queue(Step step) {
    queued.add(step);
  }

  /** Runs the action once all that is queued has passed. */
  void afterQueued(Sql.Action action) throws SQLException {
    if (queued.isEmpty()) {
      action.run();
    } else {
      queued.add(queued.remove(queued.size() - 1).then((rows, rowsMet) -> action.run()));
    }
  }

  /** Sends them behind what is queued. If only they fail, the transaction may go on. */
  void await(List<Step> steps) throws SQLException {
    queued.addAll(steps);
    send(/* mayFail= */ steps.size());
  }

  void flush() throws SQLException {
    send(/* mayFail= */ 0);
  }

  /** Sends what is queued, and then rolls back, in the same round trip if the server allows. */
  public void sendAndRollBack() throws SQLException {
    if (!queued.isEmpty()) {
      session.rollbackAsStep().ifPresent(queued::add);
    }
    flush();
    end(/* commits= */ false);
  }

  /** Does the work only the first time that a transaction asks with that key. */
  public <T> T once(Object key, Class<T> type, Sql.Reply<T> work) throws SQLException {
    T answer = type.cast(known.get(key));
    if (answer == null) {
      answer = work.get();
      known.put(key, answer);
    }
    return answer;
  }

  /** Forgets what is queued and what has failed. The caller will have the rest rolled back. */
  public void abandon() {
    queued.clear();
    known.clear();
    failed = null;
  }

  /** Nothing more is sent on it but its farewell. */
  void spoil() {
    isSpoiled = true;
  }

  /**
   * Frees the thread that uses it, unless it has gone back to its lender. Any thread may call it.
   */
  public synchronized void cut() {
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
          queue(Step.of(NOTHING));
        }
        flush();
      }
      case "commit", "rollback" -> {
        if (arguments.length == 0) {
          end(method.getName().equals("commit"));
          return null;
        }
        // All that came before the savepoint has passed.
        queued.clear();
        failed = null;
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

  private void send(int mayFail) throws SQLException {
    if (failed != null) {
      failed.requireAllPassed();
    }
    if (queued.isEmpty()) {
      return;
    }
    Pipeline pipeline = new Pipeline(session.handover().around(queued));
    queued.clear();
    Isolation beginning = isUnderWay ? null : isolation;
    isUnderWay = true;
    failed = pipeline;
    long sentNanos = System.nanoTime();
    try {
      session.send(beginning, pipeline);
    } catch (SQLException failure) {
      pipeline.failed(failure);
    }
    longestNanos =
        Math.max(longestNanos, pipeline.longestNanos().orElse(System.nanoTime() - sentNanos));
    if (pipeline.unconfirmed() <= mayFail) {
      failed = null;
    }
    pipeline.requireAllPassed();
  }

  private void end(boolean commits) throws SQLException {
    if (commits) {
      flush();
    }
    abandon();
    isolation = least;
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
