package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The part 2 was given up. After an override its row has a higher token, and no data token. */
final class UndatedRowTest {
  private static final Database RECORDS = Database.newBuilder().setId(1).setName("records").build();
  private static final Database OVERRIDDEN =
      RECORDS.toBuilder()
          .setImporting(true)
          .setOverriddenThrough(Shard.FORGOTTEN_TOKENS / 2)
          .setTokensAbove(Shard.FORGOTTEN_TOKENS)
          .build();

  private final SeededShards world = new SeededShards(1);
  private final SeededTables tables = new SeededTables(world);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterAnEarlierVersionsGiveUpThePartIsUnknownUntilAnOperatorChooses(boolean keepsPart) {
    world.asLogged = UndatedRowTest::asInFormat8;
    giveUpAndOverride("{\"n\":1}");

    assertThat(read().hasRecord()).isFalse();
    assertThat(adopt(AdoptRequest.newBuilder()).getUnfit(0).getReason()).contains("--keep-part");
    AdoptRequest.Builder choice = AdoptRequest.newBuilder();
    assertThat(
            adopt(keepsPart ? choice.addKeepsParts(PATIENT) : choice.addKeepsRows(PATIENT))
                .getUnfitList())
        .isEmpty();
    assertPartIs(keepsPart ? "{\"n\":2}" : "{\"n\":1}");
  }

  @Test
  void aRowThatHoldsThePartNeedsNoChoice() {
    world.asLogged = UndatedRowTest::asInFormat8;
    giveUpAndOverride("{\"n\":2}");

    assertPartIs("{\"n\":2}");
  }

  @Test
  void afterThisVersionsGiveUpALaterPartMustHaveReachedTheRow() {
    giveUpAndOverride("{\"n\":3}");

    assertPartIs("{\"n\":3}");
  }

  private void giveUpAndOverride(String row) {
    world.found(List.of(RECORDS), tables);
    world.pass(20);
    world.ask(patch("first", increment("records")));
    world.pass(500);
    tables.rejectsUpdates = true;
    long token = world.ask(patch("second", increment("records"))).getSaved().getVersion();
    world.pass(1_000);
    QueueControl.Builder control = QueueControl.newBuilder().setDatabase("records");
    control.getGiveUpBuilder().setEntity(PATIENT).setToken(token).setBy("me").setReason("a test");
    world.leaderOf(PATIENT).control(control.build(), failure -> assertThat(failure).isEmpty());
    world.pass(3_000);
    assertThat(tables.row("records", PATIENT).getToken()).isEqualTo(token);
    tables.put("records", PATIENT, token + 5, row);
    world.relist(1, List.of(OVERRIDDEN));
    world.pass(20);
  }

  private static LogEntry asInFormat8(LogEntry entry) {
    LogEntry.Builder old = entry.toBuilder();
    old.getControlsBuilderList().stream()
        .filter(QueueControl.Builder::hasGiveUp)
        .forEach(control -> control.getGiveUpBuilder().clearDatesData());
    return old.build();
  }

  private AdoptResponse adopt(AdoptRequest.Builder choices) {
    List<AdoptResponse> answers = new ArrayList<>();
    AdoptRequest.Builder request = choices.setDatabase(OVERRIDDEN).addEntities(PATIENT);
    world.leaderOf(PATIENT).adopt(request.build(), answers::add, failure -> {});
    world.pass(1_000);
    return answers.get(0);
  }

  private void assertPartIs(String value) {
    assertThat(read().getRecord().getPartsList()).containsExactly(part("records", value));
  }

  private Response read() {
    return world.ask(Request.newBuilder().setEntity(PATIENT).setRead(Read.getDefaultInstance()));
  }
}
