package io.fencepost.targets.jdbc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.FenceState;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.TrailPage;
import io.fencepost.protocol.Write;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.FenceInUse;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Findings;
import io.fencepost.targets.LoginTurn;
import io.fencepost.targets.RowSource;
import io.fencepost.targets.StampedTarget;
import io.fencepost.targets.Usage;
import io.fencepost.targets.jdbc.delivery.BatchSizer;
import io.fencepost.targets.jdbc.delivery.Delivery;
import io.fencepost.targets.jdbc.delivery.Lanes;
import io.fencepost.targets.jdbc.delivery.LockWaits;
import io.fencepost.targets.jdbc.delivery.LostRuns;
import io.fencepost.targets.jdbc.delivery.RepeatGuard;
import io.fencepost.targets.jdbc.delivery.Restores;
import io.fencepost.targets.jdbc.delivery.Sieve;
import io.fencepost.targets.jdbc.delivery.Suspects;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import io.fencepost.targets.jdbc.mariadb.MariaDbSession;
import io.fencepost.targets.jdbc.postgres.Postgres;
import io.fencepost.targets.jdbc.postgres.PostgresSettings;
import io.fencepost.targets.jdbc.session.BacklogPlaces;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.ties.Foresight;
import io.fencepost.targets.jdbc.ties.KnownTies;
import io.fencepost.targets.jdbc.ties.Ties;
import io.fencepost.targets.jdbc.ties.TyingFields;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A PostgreSQL, MariaDB or MySQL database. Futures complete on its own threads, or on a timer's.
 */
public final class JdbcTarget implements StampedTarget {
  /** It outlasts a delivery that takes all its time. */
  private static final Duration STAMP_PATIENCE =
      Duration.ofSeconds(DatabaseCalls.DEADLINE_SECONDS + 2);

  private final class Reads implements RowSource {
    private final boolean needsStamp;

    /** Asked only when a table is to be made or altered. */
    private final BooleanSupplier mayMake;

    Reads(boolean needsStamp, BooleanSupplier mayMake) {
      this.needsStamp = needsStamp;
      this.mayMake = mayMake;
    }

    @Override
    public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
      return run(
          connection -> {
            begin(connection, /* onlyTokens= */ !withValues);
            return withValues
                ? reading.read(connection, entities)
                : strategy.read(connection, entities, false);
          });
    }

    @Override
    public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
      return run(
          connection -> {
            alterations.make(connection, mayMake);
            begin(connection, /* onlyTokens= */ false);
            strategy.requireOneOrder(connection);
            return withValues
                ? reading.page(connection, after, mostRows)
                : strategy.page(connection, after, mostRows, false);
          });
    }

    @Override
    public CompletableFuture<List<HeldRow>> tokens(String after, int mostRows) {
      if (strategy.fence().keepsValues()) {
        return page(after, mostRows, /* withValues= */ false);
      }
      return run(
          connection -> {
            begin(connection, /* onlyTokens= */ true);
            strategy.fence().requireAllRowsShown(connection);
            return strategy.fence().page(connection, after, mostRows, /* withValues= */ false);
          });
    }

    private CompletableFuture<List<HeldRow>> run(DatabaseCalls.Work<List<HeldRow>> work) {
      return call(work, OwnTables.NEVER_USED, mayMake);
    }

    private void begin(Connection connection, boolean onlyTokens) throws SQLException {
      reading.begin(connection);
      reading.holdTables(connection, onlyTokens);
      if (needsStamp) {
        stamps.requireOwn(connection);
      }
    }
  }

  private final class OfLanes implements Lanes.Deliverer {
    private final BooleanSupplier mayLead;

    final long began = System.nanoTime();
    long foreseen, lanes, slowest, sum, passSize, passNanos;

    synchronized void note(int size, boolean isLane, long from) {
      long nanos = System.nanoTime() - from;
      foreseen = foreseen == 0 ? from - began : Math.min(foreseen, from - began);
      if (isLane) {
        lanes++;
        slowest = Math.max(slowest, nanos);
        sum += nanos;
      } else {
        passSize += size;
        passNanos += nanos;
      }
    }

    synchronized void print(List<Write> writes) {
      System.err.println("WB " + System.currentTimeMillis() + (writes.get(0).getOutOfTurn() ? " 1 " : " 0 ") + writes.size() + " " + (System.nanoTime() - began) / 1e6 + " " + foreseen / 1e6 + " " + lanes + " " + slowest / 1e6 + " " + sum / 1e6 / Math.max(1, lanes) + " " + passSize + " " + passNanos / 1e6);
    }

    OfLanes(BooleanSupplier mayLead) {
      this.mayLead = mayLead;
    }

    @Override
    public CompletableFuture<List<Answer>> deliver(List<Write> writes, Lanes.Role role) {
      long from = System.nanoTime();
      return JdbcTarget.this.deliver(writes, mayLead, role).whenComplete((a, b) -> note(writes.size(), role.lane().isPresent(), from));
    }

    /** The pass may have to wait for a row that a lane holds. */
    @Override
    public CompletableFuture<Foresight.Sight> foresee(
        List<Write> writes, Ties ties, TyingFields tying) {
      Foresight foresight = new Foresight(strategy, tying, deliveries.ties().referredToBy(ties));
      return deliveries.lockWaits().shouldWait()
          ? calls.submit(connection -> foresight.of(writes, connection))
          : CompletableFuture.completedFuture(Foresight.Sight.blindTo(writes));
    }
  }

  private final Database database;
  private final JdbcOptions options;
  private final Dialect dialect;
  private final WriteStrategy strategy;
  private final OwnTables tables;
  private final Alterations alterations;
  private final StampTable stamps;
  private final MarkSlots marks;
  private final DatabaseCalls calls;
  private final RecentEpoch recentEpoch = new RecentEpoch();
  private final BacklogPlaces backlogPlaces;
  private final Reading reading;
  private final NullKeys nullKeys;
  private final Delivery.Shared deliveries;
  private CompletableFuture<?> lastInTurn = CompletableFuture.allOf();
  private CompletableFuture<?> learning = CompletableFuture.allOf();
  private final List<String> departmentsWrites;
  private volatile boolean wasTouched;

  /**
   * Opens no connection until the first call.
   *
   * @throws IllegalArgumentException if no server could make sense of the address or the options
   */
  public JdbcTarget(Database database, FenceOwner owner) {
    this(HistoryTable.asDelivered(database), owner, UnaryOperator.identity());
  }

  /** For tests, which put faults into the way of writing. */
  JdbcTarget(Database database, FenceOwner owner, UnaryOperator<WriteStrategy> altered) {
    this.database = database;
    options = database.getJdbc();
    dialect = dialectOf(database);
    strategy = altered.apply(wayOf(dialect, database));
    stamps = new StampTable(dialect, strategy, database.getJdbc(), owner.stamp());
    marks = new MarkSlots(dialect, stamps, strategy.fence());
    tables =
        new OwnTables(dialect, strategy, stamps, owner, database.getJdbc().getEventsCount() > 0);
    alterations = new Alterations(dialect, strategy, stamps);
    calls = new DatabaseCalls(dialect, database);
    backlogPlaces = new BacklogPlaces(calls.connections());
    nullKeys = new NullKeys(dialect, database.getJdbc());
    departmentsWrites = writingStatementsOf(database.getJdbc());
    reading = new Reading(dialect, strategy);
    EventStatements events = new EventStatements(dialect, database);
    deliveries =
        new Delivery.Shared(
            dialect,
            strategy,
            events,
            dialect.atomicity(events.writingBeside(strategy), options.getTrustedCodeList()),
            stamps,
            new BatchSizer(),
            new Suspects(),
            new LockWaits(dialect),
            new Sieve.Memory(),
            new Lean.Memory(),
            new KnownTies(dialect, database.getJdbc()),
            new UnansweredWrites(),
            calls::describe);
  }

  /** Whether every transaction gives that setting of a server a value of its own. */
  public static boolean overrides(String setting) {
    return PostgresSettings.LIMITS.containsKey(setting)
        || PostgresSettings.GREETED.contains(setting)
        || MariaDbSession.wantedLimits().containsKey(setting);
  }

  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes) {
    return apply(writes, () -> true);
  }

  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes, BooleanSupplier mayLead) {
    if (writes.isEmpty()) {
      return calls.submitProbe(makingTables(this::touch, EnumSet.of(Usage.NEW), () -> true));
    }
    if (writes.get(0).getCanWait()) {
      return backlogPlaces.inTurn(writes.size(), () -> deliver(writes, mayLead));
    }
    if (Lanes.maySuit(writes, deliveries::isTroubled)) {
      renewTiesAhead();
      OfLanes traced = new OfLanes(mayLead);
      Lanes lanes = new Lanes(writes, backlogPlaces.size(), deliveries::isTroubled, traced);
      return calls
          .submit(connection -> deliveries.ties().forBatch(connection, writes.size()))
          .thenCompose(ties -> lanes.run(ties, deliveries.ties().tyingFields(ties)))
          .whenComplete((a, b) -> traced.print(writes));
    }
    return Restores.lockGaps(dialect, strategy, writes)
        ? deliverInTurn(writes, mayLead)
        : deliver(writes, mayLead);
  }

  /** An ordered database has one batch under way, so all its updates would wait for the search. */
  @SuppressWarnings("FutureReturnValueIgnored") // If it fails, the batch that needs them searches.
  private void renewTiesAhead() {
    if (deliveries.ties().claimRenewal()) {
      calls.submit(connection -> deliveries.ties().renew(connection, Map.of()));
    }
  }

  /** It waits for the one before it, but no longer than one call may take. */
  private synchronized CompletableFuture<List<Answer>> deliverInTurn(
      List<Write> writes, BooleanSupplier mayLead) {
    CompletableFuture<List<Answer>> answers =
        lastInTurn
            .handle((done, failure) -> true)
            .completeOnTimeout(false, DatabaseCalls.DEADLINE_SECONDS, TimeUnit.SECONDS)
            .thenCompose(turn -> deliver(writes, mayLead));
    lastInTurn = answers;
    return answers;
  }

  private CompletableFuture<List<Answer>> deliver(List<Write> writes, BooleanSupplier mayLead) {
    return deliver(writes, mayLead, Lanes.Role.ALONE);
  }

  private CompletableFuture<List<Answer>> deliver(
      List<Write> writes, BooleanSupplier mayLead, Lanes.Role role) {
    RepeatGuard repeatGuard = new RepeatGuard(strategy, database, deliveries.unanswered());
    Delivery delivery = new Delivery(deliveries, repeatGuard, writes, mayLead, role);
    return call(connection -> {
          repeatGuard.prepareFor(writes, tables.owner());
          if (writes.stream()
              .anyMatch(it -> meetsDeletedKeys(it) || strategy.mayAwaitAlterations())) {
            alterations.make(connection);
          }
          tables.prepareFor(connection, writes);
          Transactions.of(connection)
              .isolateAtLeastAs(deliveries.atomicity().isolationFor(connection, departmentsWrites));
          return delivery.run(connection);
        })
        .exceptionallyCompose(
            failure ->
                delivery
                    .salvage(calls.describe(Throwables.getRootCause(failure)))
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> CompletableFuture.failedFuture(failure)));
  }

  @Override
  public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
    return new Reads(/* needsStamp= */ true, () -> true).read(entities, withValues);
  }

  @Override
  public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
    return new Reads(/* needsStamp= */ true, () -> true).page(after, mostRows, withValues);
  }

  @Override
  public CompletableFuture<List<HeldRow>> tokens(String after, int mostRows) {
    return new Reads(/* needsStamp= */ true, () -> true).tokens(after, mostRows);
  }

  @Override
  public long highestUnanswered(List<Write> writes) {
    return deliveries.unanswered().highestOf(writes);
  }

  @Override
  public RowSource onlooker() {
    return new Reads(/* needsStamp= */ true, tables.owner()::isResumed);
  }

  @Override
  public RowSource onlookerOfAnyFence() {
    return new Reads(/* needsStamp= */ false, tables.owner()::isResumed);
  }

  @Override
  public CompletableFuture<Long> highestToken(long below) {
    return inAnyonesSnapshot(
        connection -> {
          long highest = strategy.fence().highestToken(connection, below);
          FenceTable givenUp = strategy.givenUpTokens().orElse(null);
          return givenUp != null && givenUp.isReadable(connection)
              ? Math.max(highest, givenUp.highestToken(connection, below))
              : highest;
        });
  }

  @Override
  public CompletableFuture<Long> highestEarlierToken(long below) {
    return calls
        .submit(
            connection -> {
              reading.begin(connection);
              return tables.hasFence(connection);
            })
        .thenCompose(has -> has ? highestToken(below) : CompletableFuture.completedFuture(0L));
  }

  @Override
  public CompletableFuture<List<String>> landmarks(String after, int apart, int most) {
    return calls.submit(
        connection -> {
          reading.begin(connection);
          return strategy.landmarks(connection, after, apart, most);
        });
  }

  @Override
  public CompletableFuture<List<String>> ownKeys(String after, int most) {
    return calls.submit(
        connection -> {
          reading.begin(connection);
          return strategy.ownKeys(connection, after, most);
        });
  }

  @Override
  public CompletableFuture<TrailPage> history(String entity, long afterToken) {
    return calls.submit(
        connection -> {
          reading.begin(connection);
          return HistoryTable.page(dialect, connection, entity, afterToken);
        });
  }

  @Override
  public CompletableFuture<Boolean> hasRowWithoutKey() {
    return calls.submit(
        connection -> {
          reading.begin(connection);
          return nullKeys.exist(connection);
        });
  }

  @Override
  public CompletableFuture<Boolean> holdsAnything() {
    return calls.submit(
        connection -> {
          reading.begin(connection);
          strategy.fence().requireAllRowsShown(connection);
          return strategy.hasUnfencedRows(connection, /* hasFence= */ false)
              || (tables.hasFence(connection)
                  && !strategy.fence().page(connection, "", 1, false).isEmpty())
              || (strategy.givenUpTokens().isPresent()
                  && strategy.givenUpTokens().get().mayShowRows(connection));
        });
  }

  @Override
  public boolean matches(ByteString part, ByteString held) {
    try {
      return strategy.matches(part, held);
    } catch (RuntimeException | StackOverflowError unreadable) {
      return false;
    }
  }

  @Override
  public Optional<String> objectionTo(ByteString part) {
    return strategy.knownColumns().flatMap(known -> known.objectionTo(part));
  }

  @Override
  public synchronized CompletableFuture<?> learnColumns() {
    if (learning.isDone() && strategy.knownColumns().filter(it -> !it.areFresh()).isPresent()) {
      learning =
          calls.submit(
              connection -> {
                strategy.learnColumns(connection);
                return true;
              });
    }
    return learning;
  }

  @Override
  public CompletableFuture<?> createTables() {
    return calls.submit(
        connection -> {
          alterations.make(connection);
          tables.createAll(connection);
          return true;
        });
  }

  @Override
  public CompletableFuture<List<String>> columnsInUse(List<String> columns) {
    return calls.submit(connection -> strategy.columnsInUse(connection, columns));
  }

  @Override
  public CompletableFuture<String> placeOfRows() {
    return calls.submit(strategy::placeOfRows);
  }

  @Override
  public CompletableFuture<Optional<ServerEpoch>> epoch() {
    return recentEpoch.get(() -> dialect.inspector().epoch(calls));
  }

  @Override
  public LoginTurn loginTurn() {
    return calls.loginTurn();
  }

  @Override
  public String whyOrdered() {
    return deliveries.ties().whyOrdered();
  }

  @Override
  public CompletableFuture<List<Finding>> check() {
    return calls
        .submit(
            new Checkup(
                    dialect,
                    strategy,
                    deliveries.events(),
                    tables,
                    deliveries.ties(),
                    options.getTrustedCodeList(),
                    calls::describe)
                ::run)
        .exceptionally(
            failure -> {
              String words = calls.describe(Throwables.getRootCause(failure));
              String advice = " (Start the server, or correct the address, user or password.)";
              return List.of(Findings.problem("connection", words + advice));
            });
  }

  @Override
  public CompletableFuture<FenceState> fenceState() {
    return calls.submit(stamps::state);
  }

  @Override
  public CompletableFuture<?> stamp(FenceState seen) {
    return insist(connection -> stamps.stamp(connection, seen, calls::describe), System.nanoTime());
  }

  @Override
  public CompletableFuture<?> inherit(FenceState seen) {
    return insist(connection -> stamps.inherit(connection, seen), System.nanoTime());
  }

  @Override
  public CompletableFuture<?> markPause() {
    return insist(stamps::markPause, System.nanoTime());
  }

  @Override
  public CompletableFuture<List<ShardMark>> readMarks() {
    return calls.submitMarks(marks::read);
  }

  @Override
  public CompletableFuture<List<ShardMark>> changeMarks(List<MarkChange> changes) {
    return calls.submitMarks(connection -> marks.change(connection, changes));
  }

  /** The runs are read last, so they include those of any repair whose token a row shows. */
  @Override
  public CompletableFuture<List<HeldRow>> readWithLosses(
      List<String> entities, boolean withValues) {
    return read(entities, withValues)
        .thenCompose(
            rows ->
                calls.submit(
                    connection -> {
                      dialect.beginSnapshot(connection);
                      return new LostRuns(connection, stamps.keys()).addedTo(rows);
                    }));
  }

  @Override
  public CompletableFuture<List<Boolean>> mayHaveHad(List<AskedKey> keys) {
    return calls.submit(
        connection -> {
          dialect.beginSnapshot(connection);
          stamps.requireOwn(connection);
          return stamps.keys().mayHaveHad(connection, keys);
        });
  }

  @Override
  public void passPause(long pause) {
    stamps.passPause(pause);
  }

  @Override
  public boolean isTable() {
    return true;
  }

  @Override
  public CompletableFuture<List<Finding>> checkStamping() {
    return calls.submit(connection -> stamps.check(connection, calls::describe));
  }

  @Override
  public void close() {
    calls.close();
  }

  private CompletableFuture<Boolean> insist(DatabaseCalls.Work<Boolean> change, long sinceNanos) {
    if (System.nanoTime() - sinceNanos > STAMP_PATIENCE.toNanos()) {
      return CompletableFuture.failedFuture(new FenceInUse());
    }
    return calls
        .submit(change)
        .thenCompose(
            done -> done ? CompletableFuture.completedFuture(true) : insist(change, sinceNanos));
  }

  /**
   * An empty batch shows that the database is there and allows a commit, and makes a new one's
   * tables.
   */
  private List<Answer> touch(Connection connection) throws SQLException {
    strategy.fence().read(connection, List.of(""), false);
    stamps.requireOwn(connection);
    tables.requireMigrated(connection);
    connection.commit();
    if (!wasTouched) {
      tables.prepareForEvents(connection);
      wasTouched = true;
    }
    return List.of();
  }

  private <T> CompletableFuture<T> inAnyonesSnapshot(DatabaseCalls.Work<T> work) {
    return call(
        connection -> {
          dialect.beginSnapshot(connection);
          return work.run(connection);
        });
  }

  private <T> CompletableFuture<T> call(DatabaseCalls.Work<T> work) {
    return call(work, OwnTables.NEVER_USED, () -> true);
  }

  private <T> CompletableFuture<T> call(
      DatabaseCalls.Work<T> work, Set<Usage> makesFence, BooleanSupplier mayMake) {
    return calls.submit(makingTables(work, makesFence, mayMake));
  }

  private <T> DatabaseCalls.Work<T> makingTables(
      DatabaseCalls.Work<T> work, Set<Usage> makesFence, BooleanSupplier mayMake) {
    return connection -> {
      try {
        return work.run(connection);
      } catch (SQLException failure) {
        if (dialect.troubleOf(failure) != FailureKind.MISSING_TABLE) {
          throw failure;
        }
        connection.rollback();
        if (!mayMake.getAsBoolean()) {
          throw tables.refuseMissed(connection, calls.describe(failure));
        }
        tables.createMissed(connection, makesFence);
        return work.run(connection);
      }
    };
  }

  private static boolean meetsDeletedKeys(Write write) {
    return write.getValue().isEmpty() || write.getFirst() && write.getPrevious() > 0;
  }

  private static List<String> writingStatementsOf(JdbcOptions options) {
    var own = options.getStatements();
    return Stream.concat(
            Stream.of(own.getWrite(), own.getDelete(), own.getRestore()),
            options.getEventsMap().values().stream())
        .toList();
  }

  private static Dialect dialectOf(Database database) {
    String url = database.getAddress();
    if (url.startsWith("jdbc:postgresql:")) {
      return Postgres.of(database);
    }
    checkArgument(
        url.startsWith("jdbc:mariadb:") || url.startsWith("jdbc:mysql:"),
        "A JDBC URL must begin with jdbc:postgresql:, jdbc:mariadb: or jdbc:mysql:.");
    return MariaDb.at(url);
  }

  private static WriteStrategy wayOf(Dialect dialect, Database database) {
    JdbcOptions options = database.getJdbc();
    String fence = DatabaseSpec.fenceTable(options);
    return switch (options.getWayCase()) {
      case COLUMNS -> new MappedTable(dialect, fence, database);
      case STATEMENTS ->
          new Statements(
              dialect, fence, options.getStatements(), options.getTyingFieldsCount() > 0);
      case WAY_NOT_SET ->
          new PartsTable(
              dialect,
              fence,
              HistoryEvents.goTo(database) ? List.of(dialect.defineHistory()) : List.of());
    };
  }
}
