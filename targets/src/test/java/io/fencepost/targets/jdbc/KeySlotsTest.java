package io.fencepost.targets.jdbc;

import static io.fencepost.targets.KeepingKeys.keyed;
import static io.fencepost.targets.KeepingKeys.mayHaveHad;
import static io.fencepost.targets.KeepingKeys.trace;
import static io.fencepost.targets.Ownership.assertApplies;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.KeepingKeys;
import io.fencepost.targets.Owner;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class KeySlotsTest extends OnEachServer implements KeepingKeys {
  private static final long EXPIRED = 1;
  private static final long LIVE = (1 << KeySlots.HOUR_BITS) - 1;

  private final String table = "fencepost_parts" + server.either("_owner", "_sync");
  private final String column = server.either("number", "syncs");
  private final List<Integer> slots = KeySlots.slotsOf(trace(1)).toList();

  KeySlotsTest(Server server) {
    super(server);
  }

  @Override
  public Target connectAs(FenceOwner as) {
    return closeLater(Targets.connect(Server.database(server.process().url(), "{}"), as));
  }

  @Test
  void aKeyPassesALiveSlotAndTakesAnExpiredOne() throws SQLException {
    Target target = used();
    fill(slots.get(0), LIVE);
    fill(slots.get(1), EXPIRED);
    List<String> rows = server.query("SELECT count(*) FROM " + table);

    assertApplies(target, keyed(1));

    assertThat(mayHaveHad(target, 1, 2)).containsExactly(true, false);
    assertThat(server.query("SELECT count(*) FROM " + table)).isEqualTo(rows);
    assertThat(server.query("SELECT slot FROM %s WHERE %s = %s".formatted(table, column, LIVE)))
        .containsExactly(slots.get(0).toString());
  }

  @Test
  void aKeyIsRenewedAlthoughItsTransactionOffersItsSlotToAnother() throws SQLException {
    Map<Integer, Integer> bySlot = new HashMap<>();
    int other = 0;
    Integer holder = null;
    while (holder == null) {
      other++;
      holder = bySlot.put(KeySlots.slotsOf(trace(other)).findFirst().orElseThrow(), other);
    }
    Target target = used();
    assertApplies(target, write("b", 2, 0).toBuilder().setKey(trace(holder)).build());
    String slots = " WHERE slot >= %s AND slot < %s".formatted(KeySlots.FIRST_SLOT, KeySlots.SINCE);
    server.executeAsAdmin("UPDATE %1$s SET %2$s = %2$s - 5".formatted(table, column) + slots);

    target
        .apply(
            List.of(
                write("b", 3, 2).toBuilder().setKey(trace(holder)).build(),
                write("c", 4, 0).toBuilder().setKey(trace(other)).build()))
        .join();

    List<String> hours =
        server.query("SELECT %s & %s FROM %s".formatted(column, LIVE, table) + slots);
    assertThat(hours).hasSize(2);
    assertThat(Long.parseLong(hours.get(0))).isCloseTo(Long.parseLong(hours.get(1)), within(1L));
  }

  @Test
  void aKeyWithoutRoomIsDeliveredAndPutsAllKeysInDoubt() throws SQLException {
    Target target = used();
    for (int slot : slots) {
      fill(slot, LIVE);
    }

    assertApplies(target, keyed(1));

    assertThat(mayHaveHad(target, 1, 2)).containsExactly(true, true);
  }

  @Test
  void anEarlierVersionsFenceIsInDoubtUntilItHasKeptKeysForTheirLifetime() throws SQLException {
    Target target = used();
    server.executeAsAdmin("DELETE FROM %s WHERE slot = %s".formatted(table, KeySlots.SINCE));
    assertThat(mayHaveHad(target, 2)).containsExactly(true);
    assertApplies(target, keyed(1));
    assertThat(mayHaveHad(target, 2)).containsExactly(true);

    server.executeAsAdmin(
        "UPDATE %1$s SET %2$s = %2$s - 25 WHERE slot = %3$s"
            .formatted(table, column, KeySlots.SINCE));

    assertThat(mayHaveHad(target, 1, 2)).containsExactly(true, false);
  }

  @Test
  void aGiveUpIsStillToldAfterALaterPart() {
    Target target = used();
    assertApplies(
        target, write("a", 2, 1).toBuilder().clearValue().setKind(Write.Kind.TOKEN_ONLY).build());
    assertApplies(target, write("a", 3, 2));
    List<Write> repeats =
        Stream.of(write("a", 2, 1), write("a", 3, 2))
            .map(it -> it.toBuilder().setMayBeRepeat(true).build())
            .toList();

    assertThat(target.apply(repeats).join()).map(Answer::getDataToken).containsExactly(1L, 3L);
  }

  @Test
  void aGiveUpIsNotHeldAgainstALaterUpdateWithoutAPart() {
    Target target = used();
    Write.Builder bare = write("a", 2, 1).toBuilder().clearValue().setKind(Write.Kind.TOKEN_ONLY);
    assertApplies(target, bare.build());
    // As with events, the token goes on and leaves no trace of a give-up.
    assertApplies(target, bare.setToken(3).setPrevious(2).setRepair(true).build());

    Answer answer =
        target.apply(List.of(bare.clearRepair().setMayBeRepeat(true).build())).join().get(0);

    assertThat(answer.getVerdict()).isEqualTo(Answer.Verdict.STALE);
    assertThat(answer.hasDataToken()).isFalse();
  }

  @Test
  void anExpiredTraceStillCountsForAKeyButNotForARepair() throws SQLException {
    Target target = used();
    assertApplies(target, keyed(1));
    server.executeAsAdmin(
        "UPDATE %1$s SET %2$s = %2$s - 49 WHERE slot = %3$s"
            .formatted(table, column, slots.get(0)));

    assertThat(mayHaveHad(target, 1)).containsExactly(true);
    assertThat(target.mayHaveHad(List.of(KeepingKeys.whileUnexpired(1))).join())
        .containsExactly(false);
  }

  @Test
  void aSupersededPartIsNotToldToLackItsData() {
    Target target = used();
    Write.Builder bare = write("a", 2, 1).toBuilder().clearValue().setKind(Write.Kind.TOKEN_ONLY);
    assertApplies(target, bare.setIsSuperseded(true).build());

    Write repeat = write("a", 2, 1).toBuilder().setMayBeRepeat(true).build();
    assertThat(target.apply(List.of(repeat)).join()).map(Answer::getDataToken).containsExactly(2L);
  }

  @Test
  void theBlocksOfFormat8RaiseDoubtAboutJustTheirUpdates() {
    Target target = used();
    Write one = write("a", 39, 1);
    assertApplies(target, one.toBuilder().setKey(GiveUpTraces.ofAnyRun(one)).build());
    assertApplies(
        target, write("a", 40, 39).toBuilder().setKey(GiveUpTraces.ofBlock(one, 16, 8)).build());

    for (long token = 2; token <= 40; token++) {
      Write repeat = write("a", token, token - 1).toBuilder().setMayBeRepeat(true).build();
      Answer answer = target.apply(List.of(repeat)).join().get(0);
      boolean isInBlock = 16 <= token && token < 24;
      assertThat(answer.getDataToken()).isEqualTo(isInBlock ? token - 1 : 40);
      assertThat(answer.getMayHaveArrived()).isEqualTo(isInBlock);
    }
  }

  @Test
  void aRepeatIsToldOfALostRunThatTakesOnlyAFewSlots() throws SQLException {
    Target target = used();
    assertApplies(target, keyed(2));
    String count = "SELECT count(*) FROM %s WHERE slot >= %s".formatted(table, KeySlots.FIRST_SLOT);
    long before = Long.parseLong(server.query(count).get(0));
    Write.Builder repair = write("a", 987_654_321, 1).toBuilder().setKind(Write.Kind.RESTORE);
    repair.getRepairTraceBuilder().setAnyKey(trace(1)).addLost(KeepingKeys.run(1, 987_654_321));
    assertApplies(target, repair.build());

    Write repeat = write("a", 7, 1).toBuilder().setMayBeRepeat(true).build();
    assertThat(target.apply(List.of(repeat)).join().get(0).getLostList())
        .isEqualTo(repair.getRepairTrace().getLostList());
    assertThat(server.query(count)).containsExactly(Long.toString(before + 4));
  }

  private Target used() {
    Target target = connectAs(new Owner(7, 1));
    assertApplies(target, write("a", 1, 0));
    return target;
  }

  private void fill(int slot, long number) throws SQLException {
    server.executeAsAdmin("INSERT INTO %s VALUES (%s, %s)".formatted(table, slot, number));
  }
}
