package io.fencepost.targets.jdbc;

import static io.fencepost.targets.Ownership.assertApplies;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Finding.Level;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Owner;
import io.fencepost.targets.Ownership;
import io.fencepost.targets.RowSource;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.Usage;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class StampTableTest extends OnEachServer implements Ownership {
  private final Owner owner = new Owner(7, 1);

  StampTableTest(Server server) {
    super(server);
  }

  @Override
  public Target connectAs(FenceOwner owner) {
    return connectAs(owner, server.process().url());
  }

  @Test
  void anEmptyFenceInPlaceOfOneThatWasUsedIsMissingUntilAnOperatorSaysOtherwise() {
    offer(connect("{}"));
    owner.usage = Usage.USED;
    Target target = connectAs(owner);
    assertThatThrownBy(() -> offer(target, write("a", 1, 0))).hasMessageContaining("is missing");
    assertThat(owner.alarms).containsOnly("missing");

    target.createTables().join();

    assertApplies(target, write("a", 1, 0));
  }

  @Test
  void aPauseEndsASessionOfAnyNameThatHasStalledBeforeItsFirstWrite() throws Exception {
    if (server == Server.POSTGRES) {
      String name = "&ApplicationName=lab";
      Target target = connectAs(owner, server.process().url() + name);
      assertApplies(target, write("a", 1, 0));
      try (Relay relay = new Relay(server.process())) {
        relay.arm(Relay.Fault.STALL, "half-sent");
        connectAs(owner, relay.url() + name).apply(List.of(write("half-sent", 1, 0)));
        relay.struck.join();

        assertThat(target.markPause().handle((done, failure) -> failure == null).join())
            .as("A pause beside a dead session")
            .isTrue();
      }
    }
  }

  @Test
  void aDepartmentsSessionOfTheSameNameAndAccountIsNotEnded() throws Exception {
    if (server == Server.POSTGRES) {
      String url = server.process().url() + "&ApplicationName=lab";
      Target target = connectAs(owner, url);
      assertApplies(target, write("a", 1, 0));
      try (Connection clerk = DriverManager.getConnection(url)) {
        clerk.setAutoCommit(false);
        Sql.run(clerk, "SELECT 1 FROM fencepost_parts FOR UPDATE");
        TimeUnit.SECONDS.sleep(Dialect.IDLE_SECONDS);

        target.apply(List.of(write("a", 2, 1))).handle((answers, failure) -> true).join();

        assertThat(clerk.isValid(0)).as("Whether the clerk is still connected").isTrue();
      }
    }
  }

  @Test
  void anOnlookerMakesTheTablesOfAPausedDatabaseOnlyOnceItIsResumed() {
    owner.usage = Usage.PAUSED;
    owner.paused = true;
    RowSource onlooker = connectAs(owner).onlooker();

    assertThatThrownBy(() -> onlooker.read(List.of("a"), true).join(), "A look without tables")
        .hasMessageContaining("paused");
    assertThatThrownBy(() -> onlooker.page("", 1, false).join()).hasMessageContaining("paused");
    assertThat(ownColumns()).isEmpty();

    owner.usage = Usage.NEW;
    owner.paused = false;
    assertThat(onlooker.page("", 1, false).join()).isEmpty();
  }

  @Test
  void aPauseCanWaitForTheLookThatIsAboutToMakeTables() {
    CompletableFuture<Boolean> isTold = new CompletableFuture<>();
    owner.beforeSayingIfResumed = isTold::join;
    Target target = connectAs(owner);
    CompletableFuture<?> look = target.onlooker().page("", 1, false);

    CompletableFuture<?> underWay = target.looksUnderWay();

    assertThat(underWay).isNotDone();
    isTold.complete(true);
    underWay.join();
    assertThat(ownColumns()).isNotEmpty();
    look.join();
    assertThat(target.looksUnderWay()).isDone();
  }

  @Test
  void anOnlookerReadsAPausedFenceWithoutStampingIt() {
    offer(connect("{}"), write("a", 1, 0));
    List<String> before = ownColumns();
    owner.usage = Usage.USED;
    owner.paused = true;
    Target target = connectAs(owner);

    assertThat(target.onlooker().read(List.of("a"), true).join().get(0).getToken()).isEqualTo(1);
    assertThat(target.onlooker().page("", 2, false).join()).hasSize(1);

    assertThat(ownColumns()).as("Its own columns after a look").isEqualTo(before);
    Owner other = new Owner(8, 1);
    other.usage = Usage.USED;
    assertApplies(connectAs(other), write("a", 2, 1));
    assertThatThrownBy(() -> target.onlooker().page("", 2, false).join())
        .hasMessageContaining("another");
  }

  @Test
  void anOnlookerNeitherAltersNorMakesTheDeletedKeysOfAPausedDatabase() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, v int)");
    String mapping = "{columns: {table: t, key_column: id, fields: {v: v}}}";
    Target target =
        closeLater(Targets.connect(Server.database(server.process().url(), mapping), owner));
    assertApplies(target, write("1", 1, 0, "{}"));
    owner.usage = Usage.USED;
    owner.paused = true;

    server.execute("ALTER TABLE fencepost_fence_deleted RENAME COLUMN id TO earlier");
    List<String> before = ownColumns();
    assertThat(target.onlooker().page("", 2, false).join()).hasSize(1);
    assertThat(ownColumns()).as("Its own columns after a look").isEqualTo(before);

    server.execute("DROP TABLE fencepost_fence_deleted");
    assertThatThrownBy(() -> target.onlooker().page("", 2, false).join())
        .hasMessageContaining("paused");
    assertThat(target.page("", 2, false).join()).hasSize(1);
  }

  @Test
  void aCheckOfAnOlderReadyMadeTableSaysWhatGivingUpNeeds() {
    Target target = connect("{}");
    offer(target, write("a", 1, 0));
    server.execute("DROP TABLE fencepost_parts_given_up");

    assertThat(target.check().join())
        .as("The findings without that table")
        .anyMatch(it -> it.getLevel() == Level.WARNING && it.toString().contains("_given_up"))
        .noneMatch(it -> it.getDetail().contains("\n"));
  }

  @Test
  void aWarmUpStampsNoFenceThatMayBeHalfRestored() {
    offer(connect("{}"), write("a", 1, 0));
    owner.usage = Usage.USED;

    offer(connectAs(owner));

    if (server == Server.POSTGRES) {
      assertThatThrownBy(() -> server.query("SELECT 1 FROM fencepost_parts_owner"))
          .hasStackTraceContaining("exist");
    } else {
      assertThat(server.query("SELECT 1 FROM fencepost_parts_sync WHERE slot < 0")).isEmpty();
    }
  }

  @Test
  void anAccountFromBeforeStampsWritesUnderAStampOrNotAtAll() throws SQLException {
    offer(connect("{}"), write("a", 1, 0));
    owner.predatesStamps = true;
    String url = addAccount("veteran", server.either("", "_sync"));
    server.executeAsAdmin(
        "GRANT SELECT, INSERT, UPDATE ON fencepost_parts_applied TO veteran"
            + server.either("", "@'127.%'"));
    Target target = connectAs(owner, url);
    if (server == Server.POSTGRES) {
      assertDenied(target);
      server.executeAsAdmin("GRANT CREATE ON SCHEMA public TO veteran");
    }

    assertApplies(target, write("a", 2, 1));

    Owner twin = new Owner(7, 2);
    twin.predatesStamps = true;
    assertThatThrownBy(() -> offer(connectAs(twin, url), write("a", 2, 1)))
        .hasMessageContaining("belongs to another");
  }

  @Test
  void aFenceFromBeforeStampsIsFitForUseWhileOldLeadersCannotSayWhetherItWasUsed() {
    offer(connect("{}"), write("a", 1, 0));
    owner.predatesStamps = true;
    owner.usage = Usage.UNKNOWN;
    Target target = connectAs(owner);

    assertThat(offer(target)).isEmpty();
    assertApplies(target, write("b", 2, 0));
  }

  @Test
  void anAccountThatMayMakeTheTableButNotUseItIsTreatedLikeOneThatMayNotMakeIt()
      throws SQLException {
    assertApplies(connectAs(owner), write("a", 1, 0));
    owner.usage = Usage.USED;
    String url = addAccount("successor", "");
    server.executeAsAdmin(
        "GRANT CREATE ON " + server.either("SCHEMA public TO successor", "* TO successor@'127.%'"));
    Target target = connectAs(owner, url);
    assertDenied(target);

    owner.predatesStamps = true;

    assertDenied(target);
  }

  @Test
  void anEmptiedFenceTakesNoUpdateUntilAnOperatorSaysOtherwise() {
    Target target = connectAs(owner);
    List<Runnable> remedies =
        List.of(
            () -> target.createTables().join(),
            () -> assertApplies(target, of(Write.Kind.RESTORE, write("b", 2, 0))));
    assertApplies(target, write("a", 1, 0));
    for (Runnable remedy : remedies) {
      server.execute("TRUNCATE fencepost_parts");
      assertThatThrownBy(() -> offer(target, write("a", 1, 0)), "An update of an emptied fence")
          .hasMessageContaining("is missing");
      assertThat(owner.alarms).containsOnly("missing");
      assertThat(target.checkOwner()).map(Finding::getLevel).containsExactly(Level.PROBLEM);
      assertThat(target.read(List.of("a"), false).join().get(0).getToken()).isZero();

      remedy.run();

      assertApplies(target, write("a", 1, 0));
    }
  }

  @Test
  void aFenceThatHasOnlyRefusedUpdatesOrGivenThemUpIsNotTakenForEmptied() {
    Target target = connectAs(owner);
    offer(target, write("a", 2, 1), of(Write.Kind.TOKEN_ONLY, write("b", 1, 0)));
    offer(target, write("a", 2, 1));

    assertApplies(target, write("a", 1, 0));
  }

  @Test
  void aClusterFromBeforeStampsTakesAnEmptyFenceOnlyIfItHasOfferedNoUpdate() {
    offer(connect("{}"));
    owner.predatesStamps = true;
    owner.usage = Usage.USED;
    Target target = connectAs(owner);
    assertThatThrownBy(() -> offer(target, write("a", 1, 0))).hasMessageContaining("is missing");

    owner.onlyImported = true;
    offer(target);
    owner.onlyImported = false;

    assertApplies(target, write("a", 1, 0));
  }

  @Test
  void aNodeWhoseAnswerHasGrownOldDoesNotMakeAUsedFenceAnew() {
    AtomicBoolean overtaken = new AtomicBoolean();
    Target slow =
        connectAs(
            () -> {
              if (overtaken.getAndSet(true)) {
                return Usage.USED;
              }
              assertApplies(connectAs(owner), write("a", 1, 0));
              server.execute("ALTER TABLE fencepost_parts RENAME TO away");
              return Usage.NEW;
            });

    assertThatThrownBy(() -> offer(slow), "A slow warm-up").hasMessageContaining("is missing");
  }

  @Test
  void aTakeOverWaitsForTheOldOwnersTransaction() throws Exception {
    Owner heir = new Owner(8, 1);
    heir.adoptsTokens = true;
    assertWaitsForATransaction(connectAs(heir)::takeOver);
  }

  @Test
  void aPauseWaitsForAnyNodesTransaction() throws Exception {
    assertWaitsForATransaction(() -> connectAs(owner).markPause().join());
  }

  @Test
  void aBatchBeginsNoFurtherTransactionOnceItsLeaderIsOutOfTouch() {
    Target target = connectAs(owner);
    assertApplies(target, write("a", 1, 0));
    server.execute("ALTER TABLE fencepost_parts ADD CHECK (token <> 3)");
    List<Write> divided = List.of(write("b", 2, 0), write("c", 3, 0));
    AtomicBoolean inTouch = new AtomicBoolean(true);

    assertThatThrownBy(
            () -> target.apply(divided, () -> inTouch.getAndSet(false)).join(),
            "The rest of a deposed leader's batch")
        .hasMessageContaining("out of touch");

    assertThat(server.query("SELECT entity FROM fencepost_parts")).containsExactly("a");
    assertApplies(target, write("b", 2, 0));
  }

  /** The server runs the transaction's statement until another session opens a gate. */
  private void assertWaitsForATransaction(Runnable change) throws Exception {
    assertApplies(connectAs(owner), write("a", 1, 0));
    server.execute("CREATE TABLE gate (open int)");
    addTrigger(
        "fencepost_parts",
        server.either(
            "WHILE NOT EXISTS (SELECT FROM gate) LOOP PERFORM pg_sleep(0.05); END LOOP",
            "WHILE IS_FREE_LOCK('gate') DO DO SLEEP(0.05); END WHILE"));
    var delivery = connectAs(owner).apply(List.of(write("b", 2, 0)));
    awaitSession(server.either("wait_event = 'PgSleep'", "state = 'User sleep'"), delivery);

    var changed = CompletableFuture.runAsync(change);
    awaitSession(
        server.either("wait_event_type = 'Lock'", "info LIKE '%slot = -1 FOR UPDATE'"), changed);
    boolean returnedEarly = changed.isDone();
    try (Connection opener = server.process().connect()) {
      Sql.run(opener, server.either("INSERT INTO gate VALUES (1)", "DO GET_LOCK('gate', 60)"));
      changed.join();
    }

    assertThat(returnedEarly).as("Returned before the transaction ended").isFalse();
    assertThat(server.query("SELECT entity FROM fencepost_parts")).contains("b");
  }

  private List<String> ownColumns() {
    return server.query(
        "SELECT CONCAT(table_name, '.', column_name) FROM information_schema.columns WHERE table_name LIKE 'fencepost%%' AND table_schema = %s ORDER BY 1"
            .formatted(server.either("current_schema()", "DATABASE()")));
  }

  private void awaitSession(String condition, CompletableFuture<?> unlessDone)
      throws InterruptedException {
    String sessions = server.either("pg_stat_activity", "information_schema.processlist");
    while (!unlessDone.isDone()
        && server.query("SELECT 1 FROM " + sessions + " WHERE " + condition).isEmpty()) {
      Thread.sleep(10);
    }
  }

  /** It may use the fence, and the table with that ending. Returns its URL. */
  private String addAccount(String name, String ending) throws SQLException {
    String user = server.either(name, name + "@'127.%'");
    String grant = "GRANT SELECT, INSERT, UPDATE ON fencepost_parts%s TO %s";
    server.executeAsAdmin(
        "CREATE USER " + user + server.either(" PASSWORD ", " IDENTIFIED BY ") + "'secret'",
        grant.formatted("", user),
        server.either("GRANT USAGE ON SCHEMA public TO " + user, grant.formatted(ending, user)));
    return server.process().url(name) + "&password=secret";
  }

  private static void assertDenied(Target target) {
    assertThatThrownBy(() -> offer(target, write("a", 2, 1)), "An update without a stamp")
        .hasMessageContainingAll("denied", "Let the user");
    assertThat(target.checkOwner()).map(Finding::getLevel).containsExactly(Level.PROBLEM);
  }

  private Target connectAs(FenceOwner as, String url) {
    return closeLater(Targets.connect(Server.database(url, "{}"), as));
  }
}
