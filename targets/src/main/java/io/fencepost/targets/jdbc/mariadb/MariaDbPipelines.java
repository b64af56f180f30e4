package io.fencepost.targets.jdbc.mariadb;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fencepost.targets.jdbc.Handover;
import io.fencepost.targets.jdbc.session.DuplexSocket;
import io.fencepost.targets.jdbc.session.Pipeline;
import io.fencepost.targets.jdbc.session.Step;
import java.io.IOException;
import java.sql.BatchUpdateException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.Connection;
import org.mariadb.jdbc.ServerPreparedStatement;
import org.mariadb.jdbc.Statement;
import org.mariadb.jdbc.client.Completion;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.DataType;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;
import org.mariadb.jdbc.client.util.ClosableLock;
import org.mariadb.jdbc.codec.Parameter;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.export.Prepare;
import org.mariadb.jdbc.message.ClientMessage;
import org.mariadb.jdbc.message.client.ExecutePacket;
import org.mariadb.jdbc.message.client.PreparePacket;
import org.mariadb.jdbc.message.client.QueryPacket;
import org.mariadb.jdbc.message.client.QueryWithParametersPacket;
import org.mariadb.jdbc.message.server.OkPacket;
import org.mariadb.jdbc.plugin.Codec;
import org.mariadb.jdbc.util.ClientParser;
import org.mariadb.jdbc.util.ParameterList;
import org.mariadb.jdbc.util.constants.ServerStatus;

/**
 * Sends one connection's pipelines, through the layer of the driver beneath JDBC. Statements that
 * the connection has not met lately take one more round trip, in which all of them are prepared.
 *
 * <p>The server goes on after an error, and would wait out each lock in turn. So it times the
 * statements, and nothing waits for a lock after one that took about as long as a wait. That takes
 * a statement each time, so of many like statements only the first few are timed singly.
 */
final class MariaDbPipelines {
  private static final int MAX_PREPARED = 160;
  private static final int REPEATS_TIMED_SINGLY = 8;
  private static final int TIMED_TOGETHER = 8;
  private static final int ROWS_AT_ONCE = 8;

  private static final String BEGIN_TIMING =
      "SET @fp_row = @@innodb_lock_wait_timeout, @fp_table = @@lock_wait_timeout, @fp_most = 0e0, @fp_at = @@timestamp";

  /** In seconds, on the clock by which the server ends a wait. */
  private static final String LONGEST = "GREATEST(@fp_most, @@timestamp - @fp_at)";

  /** A {@link WaitWatch} doubts less than this, and so every pipeline that has stopped waiting. */
  private static final String NOTE_TIME =
      "SET innodb_lock_wait_timeout = IF(%1$s, @fp_row, %2$s), lock_wait_timeout = IF(%1$s, @fp_table, %2$s), @fp_most = %3$s, @fp_at = @@timestamp"
          .formatted(LONGEST + " < 0.9 * GREATEST(1, @fp_row)", MariaDb.NO_WAIT, LONGEST);

  private static final String END_TIMING =
      "SET innodb_lock_wait_timeout = @fp_row, lock_wait_timeout = @fp_table, @fp_row = NULL, @fp_table = NULL, @fp_most = NULL, @fp_at = NULL";

  /** The driver keeps every answer until the last has come, so it gets this in their place. */
  private static final Completion TAKEN = new Completion() {};

  /** The driver's own is a text, and would make a text of the 0 in {@code COALESCE(?, 0)}. */
  private static final Parameter<?> TYPELESS_NULL =
      new Parameter<Object>(null, null) {
        @Override
        public int getBinaryEncodeType() {
          return DataType.NULL.get();
        }
      };

  /**
   * @param owner through which the driver finds the description of the result
   */
  private record Prepared(ServerPreparedStatement owner, Prepare handle) {}

  private final Connection connection;
  private final Handover handover;
  private final Statement plain;
  private final Map<Class<?>, Codec<?>> codecs = new HashMap<>();

  /** The least recently used comes first. None may be closed in the middle of a pipeline. */
  private final Map<String, Prepared> prepared = new LinkedHashMap<>(16, 0.75f, true);

  private boolean writesAsText;

  MariaDbPipelines(Connection connection, Handover handover) {
    this.handover = handover;
    this.connection = connection;
    plain = connection.createStatement();
  }

  /**
   * See {@link MariaDbSequences}. They are still prepared, so that no fault of syntax quotes data.
   */
  void writeAsText(boolean asText) {
    writesAsText = asText;
  }

  /** The server runs them all, even if one fails. Gives those of the answers that have rows. */
  List<ResultSet> run(List<String> statements) throws SQLException {
    return exchange(statements, List.of()).stream()
        .filter(ResultSet.class::isInstance)
        .map(ResultSet.class::cast)
        .toList();
  }

  void send(List<String> opening, Pipeline pipeline) throws SQLException {
    closeSurplus();
    List<Message> preparations = new ArrayList<>();
    // A statement is read in the mode in which it is prepared.
    for (Step step : handover.around(unprepared(pipeline.steps()))) {
      preparations.add(
          isReady(step)
              ? new Message(new QueryPacket(step.sql()), plain, 0, done -> {}, thrownLater -> {})
              : preparationOf(step.sql()));
    }
    SQLException refusal = null;
    if (!preparations.isEmpty()) {
      try {
        exchange(opening, timed(preparations, nanos -> {}));
      } catch (SQLException failure) {
        if (unprepared(pipeline.steps()).isEmpty() || connection.isClosed()) {
          throw failure;
        }
        refusal = failure;
      }
    }
    // A statement that cannot be prepared fails in its turn.
    List<Message> runs =
        pipeline.steps().stream().takeWhile(this::isReady).map(it -> runOf(it, pipeline)).toList();
    exchange(preparations.isEmpty() ? opening : List.of(), timed(runs, pipeline::noteLongest));
    if (refusal != null) {
      throw refusal;
    }
  }

  private void closeSurplus() throws SQLException {
    for (Iterator<Prepared> oldest = prepared.values().iterator();
        prepared.size() > MAX_PREPARED; ) {
      ServerPreparedStatement owner = oldest.next().owner();
      oldest.remove();
      owner.close();
    }
  }

  private List<Step> unprepared(List<Step> steps) {
    Set<String> seen = new HashSet<>();
    return steps.stream().filter(it -> !isReady(it) && seen.add(it.sql())).toList();
  }

  private boolean isReady(Step step) {
    return step.parameters().isEmpty() || prepared.containsKey(step.sql());
  }

  private Message preparationOf(String sql) throws SQLException {
    // Given the real text, the driver would prepare some kinds of statement at once.
    var owner = (ServerPreparedStatement) connection.prepareStatement("SELECT ? AS unused");
    return new Message(
        new PreparePacket(connection.nativeSQL(sql)),
        owner,
        0,
        answer -> prepared.put(sql, new Prepared(owner, (Prepare) answer)),
        thrownLater -> {});
  }

  private Message runOf(Step step, Pipeline pipeline) {
    Consumer<Completion> taker =
        answer ->
            pipeline.answered(
                step,
                answer instanceof ResultSet rows ? rows : null,
                answer instanceof OkPacket done ? done.getAffectedRows() : 0);
    Consumer<SQLException> failed = it -> pipeline.failed(MariaDbWords.withoutBorrowed(it));
    int rowsAtOnce = step.streams() ? ROWS_AT_ONCE : 0;
    Prepared statement = prepared.get(step.sql());
    if (statement == null) {
      return new Message(new QueryPacket(step.sql()), plain, rowsAtOnce, taker, failed);
    }
    ParameterList parameters = new ParameterList(step.parameters().size());
    for (int i = 0; i < step.parameters().size(); i++) {
      Object value = step.parameters().get(i);
      boolean isTypeless = value == null && step.settings() == Handover.Settings.DEPARTMENTS;
      parameters.set(i, isTypeless ? TYPELESS_NULL : parameterOf(value));
    }
    if (writesAsText && mayWrite(step)) {
      ClientMessage text = textOf(step.sql(), parameters);
      return new Message(text, plain, rowsAtOnce, taker, failed);
    }
    ClientMessage run =
        new ExecutePacket(statement.handle(), parameters, step.sql(), statement.owner(), null);
    return new Message(run, statement.owner(), rowsAtOnce, taker, failed);
  }

  /** A CALL leaves that to its procedure, and may need a marker for an argument that it changes. */
  private static boolean mayWrite(Step step) {
    return step.settings() == Handover.Settings.DEPARTMENTS
        ? !step.sql().stripLeading().regionMatches(true, 0, "CALL", 0, 4)
        : step.settings() != Handover.Settings.FOR_READS && !step.sql().startsWith("SELECT");
  }

  /** The driver puts the values into the text. */
  private ClientMessage textOf(String sql, ParameterList parameters) {
    boolean hasNoEscapes =
        (connection.getContext().getServerStatus() & ServerStatus.NO_BACKSLASH_ESCAPES) != 0;
    return new QueryWithParametersPacket(
        null, ClientParser.parameterParts(sql, hasNoEscapes), parameters, null);
  }

  @SuppressWarnings("unchecked") // The codec has said that it takes the value.
  private Parameter<?> parameterOf(@Nullable Object value) {
    if (value == null) {
      return Parameter.NULL_PARAMETER;
    }
    Codec<?> codec =
        codecs.computeIfAbsent(
            value.getClass(),
            type ->
                Arrays.stream(connection.getContext().getConf().codecs())
                    .filter(it -> it.canEncode(value))
                    .findFirst()
                    .orElseThrow());
    return new Parameter<>((Codec<Object>) codec, value);
  }

  private List<Completion> exchange(List<String> opening, List<ClientMessage> messages)
      throws SQLException {
    List<ClientMessage> all = new ArrayList<>();
    opening.forEach(sql -> all.add(new QueryPacket(sql)));
    all.addAll(messages);
    List<Completion> answers = new ArrayList<>();
    try {
      DuplexSocket.pipelined(
          () ->
              answers.addAll(
                  connection
                      .getClient()
                      .executePipeline(
                          all.toArray(ClientMessage[]::new),
                          plain,
                          /* fetchSize= */ 0,
                          /* maxRows= */ 0,
                          ResultSet.CONCUR_READ_ONLY,
                          ResultSet.TYPE_FORWARD_ONLY,
                          /* closeOnCompletion= */ false,
                          /* canRedo= */ false)));
      return answers;
    } catch (BatchUpdateException failure) {
      throw failure.getCause() instanceof SQLException first ? first : failure;
    }
  }

  /**
   * @param longest is told a time that none of them took longer than, unless there is only one
   */
  private List<ClientMessage> timed(List<Message> messages, LongConsumer longest) {
    if (messages.size() < 2) {
      return List.copyOf(messages);
    }
    List<ClientMessage> all = new ArrayList<>();
    Multiset<String> seen = HashMultiset.create();
    for (int i = 0; i < messages.size(); i++) {
      Message message = messages.get(i);
      if (seen.add(kindOf(message.description()), 1) < REPEATS_TIMED_SINGLY
          || i % TIMED_TOGETHER == 0) {
        all.add(new QueryPacket(i == 0 ? BEGIN_TIMING : NOTE_TIME));
      }
      all.add(message);
    }
    Step asking =
        Step.of("SELECT " + LONGEST)
            .eachRow(row -> longest.accept((long) (row.getDouble(1) * 1e9)));
    all.add(runOf(asking, new Pipeline(List.of(asking))));
    all.add(new QueryPacket(END_TIMING));
    return all;
  }

  /** It is the same for statements that differ only in how many rows they have. */
  private static String kindOf(String sql) {
    int firstParameter = sql.indexOf('?');
    return firstParameter < 0 ? sql : sql.substring(0, firstParameter);
  }

  /** Hands its last answer over as soon as that has come. A procedure may give several. */
  private record Message(
      ClientMessage content,
      Statement owner,
      int rowsAtOnce,
      Consumer<Completion> taker,
      Consumer<SQLException> onFailure)
      implements ClientMessage {
    @Override
    public int encode(Writer writer, Context context) throws IOException, SQLException {
      return content.encode(writer, context);
    }

    @Override
    public String description() {
      return content.description();
    }

    @Override
    public Completion readPacket(
        Statement unusedStatement,
        int unusedFetchSize,
        long maxRows,
        int concurrency,
        int type,
        boolean closeOnCompletion,
        Reader reader,
        Writer writer,
        Context context,
        ExceptionFactory exceptions,
        ClosableLock lock,
        boolean traces,
        ClientMessage unusedMessage,
        Consumer<String> redirect)
        throws IOException, SQLException {
      try {
        Completion answer =
            content.readPacket(
                owner,
                rowsAtOnce,
                maxRows,
                concurrency,
                type,
                closeOnCompletion,
                reader,
                writer,
                context,
                exceptions,
                lock,
                traces,
                content,
                redirect);
        boolean isLast =
            answer instanceof Prepare
                || (context.getServerStatus() & ServerStatus.MORE_RESULTS_EXISTS) == 0;
        if (isLast) {
          taker.accept(answer);
        }
        if (answer instanceof ResultSet rows) {
          rows.close();
        }
        return TAKEN;
      } catch (SQLException failure) {
        // The driver throws it only after the later answers, which must not be judged.
        onFailure.accept(failure);
        throw failure;
      }
    }
  }
}
