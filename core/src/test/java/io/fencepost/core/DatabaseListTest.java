package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DatabaseListTest {
  private final LoneShard shard = new LoneShard(Map.of());
  private final Database.Builder records = database(1, "records");
  private final Database.Builder pharmacy = database(2, "pharmacy");

  @Test
  void anAddedDatabaseTakesUpdatesAndGrantsFromBeforeAreVoid() {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    assertRefused(shard.ask(patch("a", increment("lab"))), Code.UNKNOWN_DATABASE);

    shard.relist(1, records, pharmacy, database(3, "lab"));

    assertRefused(shard.ask(commit(token, part("records", "1"))), Code.FENCED);
    assertThat(shard.ask(patch("a", increment("lab"))).getSaved().getVersion())
        .isGreaterThan(token);
    assertThat(parts()).containsExactly(part("lab", "{\"n\":1}"));
  }

  @Test
  void aChangedDatabaseKeepsItsBacklog() {
    buildBacklog();

    shard.relist(1, records, pharmacy.setAddress("elsewhere:1"));

    assertThat(shard.pharmacyQueue().getPending()).isOne();
    assertThat(parts()).hasSize(2);
  }

  @Test
  void aClosedDatabaseIsStillDeliveredToButNoUpdateMayNameIt() {
    buildBacklog();

    shard.relist(1, records, pharmacy.setClosed(true));

    assertRefused(shard.ask(patch("b", increment("pharmacy"))), Code.UNKNOWN_DATABASE);
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    assertRefused(shard.ask(commit(token, part("pharmacy", "1"))), Code.UNKNOWN_DATABASE);
    shard.bringPharmacyBack();
    shard.pass(Duration.ofSeconds(10));
    assertThat(shard.pharmacyQueue().getPending()).isZero();
  }

  @Test
  void aRemovedDatabaseLeavesNoBacklogAndShowsInNoAnswer() {
    Request.Builder earlier = buildBacklog();

    shard.relist(1, records);

    List<Part> left = List.of(part("records", "{\"n\":1}"));
    assertThat(shard.backlogRows()).isZero();
    assertThat(parts()).isEqualTo(left);
    assertThat(shard.ask(earlier).getSaved().getPartsList()).isEqualTo(left);
    assertRefused(shard.ask(patch("b", increment("pharmacy"))), Code.UNKNOWN_DATABASE);
    assertThat(shard.ask(lock(PATIENT)).getGranted().getRecord().getPartsList()).isEqualTo(left);
  }

  @Test
  void aLaterDatabaseOfTheSameNameStartsEmptyEvenIfTheShardMissedTheRemoval() {
    Request.Builder earlier = buildBacklog();

    shard.relist(2, records, database(3, "pharmacy"));
    shard.restartWithFoundingList();

    assertThat(shard.pharmacyQueue().getPending()).isZero();
    assertThat(shard.ask(earlier).getSaved().getPartsList())
        .extracting(Part::getDatabase)
        .containsExactly("records");
    shard.ask(patch("b", increment("pharmacy")));
    assertThat(parts()).contains(part("pharmacy", "{\"n\":1}"));
  }

  @Test
  void hiddenPartsDoNotCountTowardsARecordsLimit() {
    String large = "\"" + "x".repeat(1_000_000) + "\"";
    for (int id = 3; id < 13; id++) {
      shard.relist(id, records, database(id, "scans"));
      long token = shard.ask(lock(PATIENT)).getGranted().getToken();
      assertThat(shard.ask(commit(token, part("scans", large))).hasSaved()).isTrue();
    }
  }

  @Test
  void aLeaderThatKnowsOnlyAnOlderListGoesByTheLog() {
    shard.relist(2, records, database(3, "lab"));

    shard.restartWithFoundingList();
    long reign = shard.report().getReign();
    shard.relist(1, records, pharmacy);

    assertThat(shard.report().getReign()).isEqualTo(reign);
    assertThat(shard.report().getQueuesList())
        .extracting(QueueReport::getDatabase)
        .containsExactly("records", "lab");
  }

  /** Returns the patch that made it. */
  private Request.Builder buildBacklog() {
    Request.Builder patch = patch("a", increment("records"), increment("pharmacy"));
    patch.getPatchBuilder().setReturnParts(true);
    assertThat(shard.ask(patch).getSaved().getPartsCount()).isEqualTo(2);
    shard.pass(Duration.ofSeconds(5));
    assertThat(shard.backlogRows()).isOne();
    return patch;
  }

  private List<Part> parts() {
    Request.Builder read =
        Request.newBuilder().setEntity(PATIENT).setRead(Read.getDefaultInstance());
    return shard.ask(read).getRecord().getPartsList();
  }

  private static void assertRefused(Response response, Code code) {
    assertThat(response.getFailure().getCode()).isEqualTo(code);
  }

  private static Database.Builder database(int id, String name) {
    return Database.newBuilder().setId(id).setName(name);
  }
}
