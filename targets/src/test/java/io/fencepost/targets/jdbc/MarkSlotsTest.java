package io.fencepost.targets.jdbc;

import static io.fencepost.targets.KeepingMarks.mark;
import static io.fencepost.targets.KeepingMarks.put;
import static io.fencepost.targets.KeepingMarks.replace;
import static io.fencepost.targets.Ownership.assertApplies;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.MarkChange;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.KeepingKeys;
import io.fencepost.targets.KeepingMarks;
import io.fencepost.targets.Owner;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class MarkSlotsTest extends OnEachServer implements KeepingMarks {
  private final Owner owner = new Owner(7, 1);
  private final String stampTable = "fencepost_parts" + server.either("_owner", "_sync");

  MarkSlotsTest(Server server) {
    super(server);
  }

  @Override
  public Target connectAs(FenceOwner as) {
    return connectAs(as, server.process().url(), "{}");
  }

  @Test
  void theRightsThatDeliveriesNeedSuffice() throws SQLException {
    assertApplies(connectAs(owner), write("a", 1, 0));
    String user = server.either("marker", "marker@'127.%'");
    server.executeAsAdmin(
        "CREATE USER " + user + server.either(" PASSWORD 'm'", " IDENTIFIED BY 'm'"),
        "GRANT SELECT, INSERT, UPDATE ON fencepost_parts TO " + user,
        "GRANT SELECT, INSERT, UPDATE ON fencepost_parts_applied TO " + user,
        "GRANT SELECT, INSERT, UPDATE ON " + stampTable + " TO " + user,
        server.either("GRANT USAGE ON SCHEMA public TO " + user, "DO 0"));
    String url = server.process().url("marker") + "&password=m";
    Target target = connectAs(owner, url, "{}");

    put(target, mark(0, 1));
    replace(target, mark(0, 1), mark(0, 2));

    assertThat(target.marks().join()).containsExactly(mark(0, 2));
    assertApplies(target, KeepingKeys.keyed(1));
    assertThat(KeepingKeys.mayHaveHad(target, 1, 2)).containsExactly(true, false);
  }

  @Test
  void theMarkOfAFrozenNodeHoldsUpNoOtherShardAndNoBatch() throws SQLException {
    Target target = connectAs(owner);
    assertApplies(target, write("a", 1, 0));
    put(target, mark(0, 1));
    put(target, mark(1, 1));
    try (Connection frozen = server.process().connect()) {
      frozen.setAutoCommit(false);
      Sql.run(frozen, "SELECT 1 FROM " + stampTable + " WHERE slot = 10010 FOR UPDATE");

      assertThat(replace(target, mark(0, 1), mark(0, 2))).contains(mark(0, 2));
      assertApplies(target, write("a", 2, 1));
      assertThat(target.marks().join()).hasSize(2);
    }
  }

  @Test
  void aSuccessorGetsPastAPredecessorThatFrozeWithTheLock() throws Exception {
    Target successor = connectAs(owner);
    assertApplies(successor, write("a", 1, 0));
    put(successor, mark(0, 1));
    try (Relay relay = new Relay(server.process())) {
      Target predecessor = connectAs(owner, relay.url(), "{}");
      relay.arm(Relay.Fault.STALL, "WHERE slot IN");
      predecessor.mark(
          MarkChange.newBuilder().setSeen(mark(0, 1)).setNext(mark(0, 2)).build(), true);
      relay.struck.join();

      assertThat(replace(successor, mark(0, 1), mark(0, 3))).containsExactly(mark(0, 3));
    }
  }

  @Test
  void marksAndProbesPassDeliveriesThatFillEveryConnection() throws SQLException {
    server.execute("CREATE TABLE charges (token bigint)");
    server.execute(
        server.either(
            """
            CREATE PROCEDURE book(it bigint) LANGUAGE plpgsql AS $$ BEGIN
              WHILE NOT pg_try_advisory_xact_lock_shared(4711) LOOP PERFORM pg_sleep(0.02); END LOOP;
              INSERT INTO charges VALUES (it); END $$""",
            """
            CREATE PROCEDURE book(it bigint) BEGIN
              WHILE IS_FREE_LOCK('gate') = 0 DO DO SLEEP(0.02); END WHILE;
              INSERT INTO charges VALUES (it); END"""));
    String options = "{connections: 3, statements: {write: 'CALL book(:token)'}}";
    Target target = connectAs(owner, server.process().url(), options);
    assertApplies(target, write("a", 1, 0));
    List<CompletableFuture<List<Answer>>> deliveries = new ArrayList<>();
    try (Connection gate = server.process().connectAsAdmin()) {
      Sql.run(gate, server.either("SELECT pg_advisory_lock(4711)", "DO GET_LOCK('gate', 60)"));
      for (int token = 2; token < 12; token++) {
        deliveries.add(target.apply(List.of(write("patient/" + token, token, 0))));
      }

      assertThat(put(target, mark(0, 1))).containsExactly(mark(0, 1));
      assertThat(target.marks().join()).containsExactly(mark(0, 1));
      assertThat(target.apply(List.of()).join()).isEmpty();
      assertThat(deliveries).noneMatch(CompletableFuture::isDone);
    }
    deliveries.forEach(it -> it.exceptionally(late -> List.of()).join());
  }

  private Target connectAs(FenceOwner as, String url, String options) {
    return closeLater(Targets.connect(Server.database(url, options), as));
  }
}
