package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A ward with unique beds, a foreign key, an audit trigger and events, delivered in lanes. */
@ParameterizedClass
@EnumSource(Server.class)
class LanesTest extends OnEachServer {
  private static final int HISTORIES = Integer.getInteger("histories", 1);
  private static final int UPDATES = 1_000;
  private static final int PATIENTS = 150;
  private static final int ADMITTED = 100;
  private static final int BEDS = 4;

  enum Way {
    COLUMNS,
    STATEMENTS
  }

  private record Stay(@Nullable Integer bed, @Nullable String mother) {}

  private final Map<String, Long> tokens = new HashMap<>();
  private long lastToken;

  LanesTest(Server server) {
    super(server);
  }

  @ParameterizedTest
  @EnumSource
  void aHistoryLeavesTheSameSinglyAndInLanesThatCrashBetweenTheirCommits(Way way) {
    for (int seed = 0; seed < HISTORIES; seed++) {
      Random random = new Random(seed);
      List<Write> history = validHistory(random);

      Target singly = open(way);
      history.forEach(write -> assertThat(verdicts(singly, write)).containsExactly(APPLIED));
      List<String> expected = contents();

      // Those who are admitted in a batch have their later updates in its second lanes.
      open(way).apply(history.subList(0, ADMITTED)).join();
      assertThat(deliverThroughCrashes(way, history.subList(ADMITTED, UPDATES), random))
          .as("lanes")
          .isGreaterThan(2);
      assertThat(contents()).as("history %d", seed).containsExactlyElementsOf(expected);
      closeTargets();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLockedRowDelaysOnlyWhatIsTiedToIt(Way way) throws SQLException {
    Target target = openWithSeventyInBeds(way);
    List<Write> batch = new ArrayList<>();
    batch.add(next("p0", new Stay(null, null)).build());
    batch.add(next("p1", new Stay(0, null)).build());
    batch.add(next("p1", new Stay(0, null)).build());
    batch.add(next("p2", new Stay(2, null)).addEvents(event("dispense")).build());
    IntStream.range(3, 70)
        .forEach(
            n -> batch.add(next("p" + n, new Stay(n, null)).addEvents(event("order")).build()));

    try (Connection clerk = server.process().connect()) {
      clerk.setAutoCommit(false);
      Sql.run(clerk, "SELECT id FROM stays WHERE id = 'p0' FOR UPDATE");
      List<Answer> answers = target.apply(batch).join();
      clerk.rollback();

      assertThat(answers.subList(0, 4))
          .allMatch(it -> it.getWaits() && it.getVerdict() == VERDICT_UNSPECIFIED);
      assertThat(answers.get(0).getMessage()).contains("locked");
      assertThat(answers.subList(4, answers.size()))
          .extracting(Answer::getVerdict)
          .containsOnly(APPLIED);
    }
    assertThat(target.apply(batch.subList(0, 4)).join())
        .extracting(Answer::getVerdict)
        .containsOnly(APPLIED);
  }

  /** Both moves are committed while a lane still waits for its row. */
  @ParameterizedTest
  @EnumSource
  void tiedUpdatesDoNotWaitForTheLanes(Way way) throws SQLException {
    Target target = openWithSeventyInBeds(way);
    List<Write> batch = movesAndThenOrders();

    try (Connection clerk = server.process().connect()) {
      clerk.setAutoCommit(false);
      Sql.run(clerk, "SELECT id FROM stays WHERE id = 'p9' FOR UPDATE");
      List<Answer> answers = target.apply(batch).join();
      clerk.rollback();

      assertThat(answers.get(9).getWaits()).isTrue();
      assertThat(answers.get(9).getMessage()).contains("locked");
      assertThat(answers).filteredOn(it -> it.getVerdict() == APPLIED).hasSize(69);
      assertThat(answers.get(1).getLane()).isLessThan(answers.get(2).getLane());
    }
  }

  /** On MariaDB, the check of her baby's key would wait for the lane that held her row. */
  @Test
  void aMotherGoesWithTheUpdateThatRefersToHer() {
    Target target = openWithSeventyInBeds(Way.COLUMNS);
    List<Write> batch = new ArrayList<>(List.of(next("p0", new Stay(0, "p5")).build()));
    IntStream.range(1, 70).forEach(n -> batch.add(next("p" + n, new Stay(n, null)).build()));

    List<Answer> answers = target.apply(batch).join();

    assertThat(answers).extracting(Answer::getVerdict).containsOnly(APPLIED);
    assertThat(answers)
        .filteredOn(it -> it.getLane() == answers.get(0).getLane())
        .containsExactly(answers.get(0), answers.get(5));
  }

  /** On PostgreSQL, its second update would lock her row in a lane while the pass moves her. */
  @Test
  void aBabyWithTwoUpdatesGoesWithItsMothersMove() {
    Target target = openWithSeventyInBeds(Way.COLUMNS);
    Stream.of(1, 2, 3)
        .forEach(n -> verdicts(target, next("p" + n, new Stay(n, n < 3 ? "p0" : "p9")).build()));
    List<Write> batch = new ArrayList<>(List.of(next("p0", new Stay(99, null)).build()));
    Stream.of(1, 1, 2, 3, 3)
        .forEach(n -> batch.add(next("p" + n, new Stay(n, n < 3 ? "p0" : "p9")).build()));
    IntStream.range(4, 70).forEach(n -> batch.add(next("p" + n, new Stay(n, null)).build()));

    List<Answer> answers = target.apply(batch).join();

    assertThat(answers).extracting(Answer::getVerdict).containsOnly(APPLIED);
    assertThat(answers)
        .filteredOn(it -> it.getLane() == answers.get(0).getLane())
        .containsExactlyElementsOf(answers.subList(0, 3));
  }

  @Test
  void aRowThatALaneFindsChangedIsJudgedInTheSameBatch() {
    Target target = openWithSeventyInBeds(Way.COLUMNS);
    server.execute("UPDATE stays SET bed = 99 WHERE id = 'p9'");

    List<Answer> answers = target.apply(movesAndThenOrders()).join();

    assertThat(answers.get(9).getVerdict()).isEqualTo(Answer.Verdict.ROW_CHANGED);
    assertThat(answers).filteredOn(it -> it.getVerdict() == APPLIED).hasSize(69);
  }

  /** By the keys that were known, only the second update is tied. By the new one it must wait. */
  @Test
  void aKeyThatIsNewStopsThePassBesideTheLanes() {
    Target target = openWithSeventyInBeds(Way.COLUMNS);
    server.execute("ALTER TABLE stays ADD CONSTRAINT one_pulse UNIQUE (pulse)");
    List<Write> open = new ArrayList<>(List.of(next("p0", new Stay(0, null)).build()));
    String pulseOfFirst = json("{'admitted':true,'bed':99,'pulse':1}");
    open.add(
        next("p1", new Stay(99, null)).setValue(ByteString.copyFromUtf8(pulseOfFirst)).build());
    IntStream.range(2, 70).forEach(n -> open.add(next("p" + n, new Stay(n, null)).build()));

    for (int round = 0; round < 3 && !open.isEmpty(); round++) {
      List<Write> batch = List.copyOf(open);
      List<Answer> answers = target.apply(batch).join();
      assertThat(answers).extracting(Answer::getVerdict).isSubsetOf(APPLIED, VERDICT_UNSPECIFIED);
      open.removeIf(it -> answers.get(batch.indexOf(it)).getVerdict() == APPLIED);
    }

    assertThat(open).isEmpty();
  }

  private Target openWithSeventyInBeds(Way way) {
    Target target = open(way);
    target
        .apply(
            IntStream.range(0, 70).mapToObj(n -> next("p" + n, new Stay(n, null)).build()).toList())
        .join();
    return target;
  }

  private List<Write> movesAndThenOrders() {
    List<Write> batch = new ArrayList<>();
    batch.add(next("p0", new Stay(null, null)).build());
    batch.add(next("p1", new Stay(0, null)).build());
    IntStream.range(2, 70)
        .forEach(
            n -> batch.add(next("p" + n, new Stay(n, null)).addEvents(event("order")).build()));
    return batch;
  }

  @ParameterizedTest
  @EnumSource
  void onlyUntiedUpdatesGoOutOfTurn(Way way) {
    Target target = open(way);
    offer(
        target,
        Stream.of("a", "b", "c")
            .map(it -> next(it, new Stay(null, null)).build())
            .toArray(Write[]::new));

    List<Answer> answers =
        offer(
            target,
            next("a", new Stay(null, null))
                .addEvents(event("order"))
                .clearCommittedUs()
                .setCouldBeOrdered(true)
                .setOutOfTurn(true)
                .build(),
            next("a", new Stay(1, null)).build(),
            next("a", new Stay(1, null)).build(),
            next("b", new Stay(null, null)).addEvents(event("dispense")).build(),
            next("c", new Stay(null, null)).build());

    assertThat(answers)
        .extracting(Answer::getWaits)
        .containsExactly(false, true, true, true, false);
    assertThat(answers).allMatch(it -> it.getWaits() || it.getVerdict() == APPLIED);
  }

  @Test
  void whatFollowsItsEntitysLastTiedUpdateGoesInLanesToo() {
    Target target = open(Way.COLUMNS);
    List<Write> batch = new ArrayList<>();
    for (int n = 0; n < 600; n++) {
      // Each is admitted, and moves in its third update to the bed that another has just left.
      int patient = n % 50;
      batch.add(next("p" + patient, new Stay(n < 100 ? patient + 1 : patient, null)).build());
    }

    List<Answer> answers = target.apply(batch).join();

    assertThat(answers).extracting(Answer::getVerdict).containsOnly(APPLIED);
    int inOrder = answers.get(0).getLane();
    assertThat(answers.subList(0, 150)).allMatch(it -> it.getLane() == inOrder);
    assertThat(answers.subList(150, 600)).allMatch(it -> it.getLane() > inOrder);
  }

  @Test
  void anEventThatAsksForItsOwnPartsNumberGetsIt() {
    open(Way.COLUMNS);
    String number = server.either("currval('audit_n_seq')", "LASTVAL(numbers)");
    if (server == Server.MARIADB) {
      server.execute("CREATE SEQUENCE numbers", "DROP TRIGGER on_INSERT");
      server.execute(
          "CREATE TRIGGER on_INSERT AFTER INSERT ON stays FOR EACH ROW INSERT INTO audit (n, id) VALUES (NEXTVAL(numbers), NEW.id)");
    }
    Target target =
        connect(
            "{independent_entities: true, independent_keys: [one_a_bed, born_to], %s, events: {order: \"INSERT INTO orders (id, token) VALUES (:entity, %s)\"}}"
                .formatted(forParts(Way.COLUMNS), number));
    List<Write> batch =
        IntStream.range(0, 9)
            .mapToObj(
                n ->
                    next("p" + n, new Stay(null, null))
                        .clearCommittedUs()
                        .addEvents(event("order"))
                        .build())
            .toList();

    assertThat(target.apply(batch).join()).extracting(Answer::getVerdict).containsOnly(APPLIED);

    assertThat(
            server.query("SELECT o.id FROM orders o JOIN audit a ON a.n = o.token AND a.id = o.id"))
        .hasSize(9);
  }

  @Test
  void aRefusedEventIsBlamedAloneAlthoughItSharedItsTransaction() {
    Target target = open(Way.COLUMNS);
    server.execute("ALTER TABLE orders ADD CHECK (id <> 'p40')");
    List<Write> batch =
        IntStream.range(0, 70)
            .mapToObj(n -> next("p" + n, new Stay(null, null)).addEvents(event("note")).build())
            .toList();

    List<Answer> answers = target.apply(batch).join();

    assertThat(answers.get(40).getVerdict()).isEqualTo(REJECTED);
    assertThat(answers).filteredOn(it -> it.getVerdict() == APPLIED).hasSize(69);
    assertThat(server.query("SELECT id FROM orders")).hasSize(69).doesNotHaveDuplicates();
  }

  @Test
  void valuesOfSeveralKindsArriveExactlyInOneStatement() {
    server.execute(
        "CREATE TABLE charts (id int PRIMARY KEY, note varchar(9) %s, dose numeric(21,1))"
            .formatted(server.either("", "CHARACTER SET latin1")));
    Target target =
        connect("{columns: {table: charts, key_column: id, fields: {note: note, dose: dose}}}");
    List<String> parts =
        List.of(
            "{'note':'é','dose':9007199254740993}",
            "{'note':'007','dose':0.1}",
            "{'note':null}",
            "{'note':'far too long','dose':1}");
    for (int most = 0; most <= parts.size(); most++) {
      List<Write> batch = new ArrayList<>();
      for (int n = 0; n < parts.size(); n++) {
        ByteString part = ByteString.copyFromUtf8(n < most ? json(parts.get(n)) : "{}");
        batch.add(next("" + n, new Stay(null, null)).clearCommittedUs().setValue(part).build());
      }
      assertThat(target.apply(batch).join())
          .extracting(Answer::getVerdict)
          .containsExactly(APPLIED, APPLIED, APPLIED, most == parts.size() ? REJECTED : APPLIED);
    }

    assertThat(server.query("SELECT concat_ws(' ', note, dose) FROM charts ORDER BY id"))
        .containsExactly("é 9007199254740993.0", "007 0.1", "", "");
  }

  @Test
  void aKeyThatIsDeclaredIndependentNeedsNoOrder() {
    open(Way.COLUMNS);
    String options =
        "{independent_entities: true, independent_keys: [%s], " + forParts(Way.COLUMNS) + "}";
    Write unordered =
        next("a", new Stay(1, null)).clearCommittedUs().setCouldBeOrdered(true).build();

    assertThat(offer(connect(options.formatted("one_a_bed")), unordered).get(0).getNeedsOrder())
        .isTrue();
    assertThat(verdicts(connect(options.formatted("one_a_bed, 'stays.born_to'")), unordered))
        .containsExactly(APPLIED);
  }

  /**
   * As a node would that dies in the middle of most batches, once with the server. Its successor
   * knows nothing of that batch. Returns the most lanes that one batch has had.
   */
  private int deliverThroughCrashes(Way way, List<Write> history, Random random) {
    List<Write> open = new ArrayList<>(history);
    int mostLanes = 0;
    for (int round = 0; !open.isEmpty(); round++) {
      List<Write> batch =
          List.copyOf(open.subList(0, Math.min(open.size(), 800 + random.nextInt(100))));
      boolean crashes = round % 3 < 2;
      boolean killsServer = round == 1;
      AtomicInteger transactionsLeft =
          new AtomicInteger(crashes ? 1 + random.nextInt(4) : Integer.MAX_VALUE);
      BooleanSupplier lives =
          () -> {
            int left = transactionsLeft.getAndDecrement();
            if (left == 0 && killsServer) {
              server.process().kill();
            }
            return left > 0;
          };
      List<Answer> answers =
          connect(options(way)).apply(batch, lives).exceptionally(crash -> List.of()).join();
      closeTargets();
      server.start();
      Set<Integer> lanes = new HashSet<>();
      for (int i = 0; i < answers.size(); i++) {
        assertThat(answers.get(i).getVerdict()).isIn(APPLIED, STALE, VERDICT_UNSPECIFIED);
        if (!crashes && answers.get(i).getVerdict() != VERDICT_UNSPECIFIED) {
          lanes.add(answers.get(i).getLane());
          open.remove(batch.get(i));
        }
      }
      mostLanes = Math.max(mostLanes, lanes.size());
    }
    return mostLanes;
  }

  /** Beds change hands all the time, and a few patients are far busier than the rest. */
  private List<Write> validHistory(Random random) {
    tokens.clear();
    Map<String, Stay> stays = new HashMap<>();
    List<Write> history = new ArrayList<>();
    while (history.size() < UPDATES) {
      int drawn = random.nextInt(random.nextInt(8) == 0 ? 5 : PATIENTS);
      String patient = "p" + (history.size() < ADMITTED ? history.size() : drawn);
      Stay stay = stays.getOrDefault(patient, new Stay(null, null));
      int dice = random.nextInt(100);
      int bed = random.nextInt(BEDS);
      String other = "p" + random.nextInt(PATIENTS);
      if (stay.bed() != null && dice < 50) {
        stay = new Stay(null, stay.mother());
      } else if (dice < 8
          && stays.values().stream().noneMatch(it -> Integer.valueOf(bed).equals(it.bed()))) {
        stay = new Stay(bed, stay.mother());
      } else if (dice == 99 && stays.containsKey(other) && !other.equals(patient)) {
        stay = new Stay(stay.bed(), other);
      }
      boolean isThere = stays.containsKey(patient);
      Write.Builder write = next(patient, stay).setFirst(!isThere);
      if (dice == 98
          && isThere
          && stays.values().stream().noneMatch(it -> patient.equals(it.mother()))) {
        stays.remove(patient);
        write.clearValue();
      } else if (dice > 92 && dice < 98 && isThere) {
        write.clearValue().setKind(Write.Kind.TOKEN_ONLY).addEvents(event("order"));
      } else {
        stays.put(patient, stay);
      }
      while (random.nextInt(3) == 0) {
        write.addEvents(event(random.nextInt(20) == 0 ? "dispense" : "order"));
      }
      if (write.getEventsCount() == 0 && lastToken % 2 == 0 || lastToken % 7 == 0) {
        write.addEvents(event("note"));
      }
      history.add(write.build());
    }
    return history;
  }

  /** Makes the database anew. */
  private Target open(Way way) {
    closeTargets();
    server.empty();
    server.execute(
        """
        CREATE TABLE stays (id varchar(9) PRIMARY KEY, bed int, mother varchar(9), pulse int,
        CONSTRAINT one_a_bed UNIQUE (bed), CONSTRAINT born_to FOREIGN KEY (mother) REFERENCES stays (id))""",
        "CREATE TABLE audit (n SERIAL, id varchar(9), bed int, what text)",
        "CREATE TABLE orders (n SERIAL, id varchar(9), token bigint, pulse int)",
        "CREATE TABLE stock (given text)",
        "INSERT INTO stock VALUES ('')");
    Target target = connect(options(way));
    target.createTables().join();
    addTrigger(
        "stays",
        "INSERT INTO audit (id, bed, what) VALUES (NEW.id, coalesce(NEW.bed, -1), concat_ws(' ', NEW.bed, NEW.mother, NEW.pulse, (SELECT token FROM fencepost_fence WHERE entity = NEW.id)))");
    return target;
  }

  private String options(Way way) {
    return """
        {%s, %s tied_events: [dispense], events: {
          order: "INSERT INTO orders (id, token, pulse) VALUES (:entity, :token, (SELECT pulse FROM stays WHERE id = :entity))",
          note: "INSERT INTO orders (id, token, pulse) VALUES (:entity, :token, :index)",
          dispense: "UPDATE stock SET given = concat(given, ' ', CAST(:token AS char(9)))"}}"""
        .formatted(
            forParts(way), way == Way.STATEMENTS ? "tying_fields: [bed, mother, admitted]," : "");
  }

  private String forParts(Way way) {
    return way == Way.COLUMNS
        ? "columns: {table: stays, key_column: id, fields: {bed: bed, mother: mother, pulse: pulse}}"
        : """
          statements: {
            write: "INSERT INTO stays VALUES (:entity, :value.bed, :value.mother, :value.pulse) %s bed = :value.bed, mother = :value.mother, pulse = :value.pulse",
            delete: "DELETE FROM stays WHERE id = :entity"}"""
            .formatted(server.either("ON CONFLICT (id) DO UPDATE SET", "ON DUPLICATE KEY UPDATE"));
  }

  private List<String> contents() {
    return Stream.of(
            "SELECT concat_ws(' ', id, 'is', bed, mother, pulse) FROM stays ORDER BY 1",
            "SELECT concat_ws(' ', id, 'had', what) FROM audit ORDER BY id, n",
            "SELECT concat_ws(' ', id, 'ordered', token, pulse) FROM orders ORDER BY id, n",
            "SELECT given FROM stock",
            """
            SELECT concat_ws(' ', id, 'moved to', bed) FROM (
              SELECT a.*, lag(bed) OVER (PARTITION BY id ORDER BY n) AS earlier FROM audit a) AS moves
            WHERE bed <> earlier ORDER BY n""",
            "SELECT concat_ws(' ', entity, token, applied) FROM fencepost_fence ORDER BY 1")
        .flatMap(sql -> server.query(sql).stream())
        .toList();
  }

  private static QueuedEvent event(String type) {
    return QueuedEvent.newBuilder().setType(type).setValue(ByteString.copyFromUtf8("1")).build();
  }

  private Write.Builder next(String patient, Stay stay) {
    Long previous = tokens.put(patient, ++lastToken);
    String mother = stay.mother() == null ? "null" : "'" + stay.mother() + "'";
    String part =
        "{'admitted':true,'bed':%s,'mother':%s,'pulse':%d}"
            .formatted(stay.bed(), mother, lastToken);
    return Write.newBuilder()
        .setEntity(patient)
        .setValue(ByteString.copyFromUtf8(json(part)))
        .setPrevious(previous == null ? 0 : previous)
        .setToken(lastToken)
        .setCommittedUs(lastToken);
  }
}
