package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.await;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.lockAfter;
import static io.fencepost.core.Requests.only;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static io.fencepost.core.Requests.read;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.AccessRule;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.KeysPage;
import io.fencepost.protocol.ListKeysRequest;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.PartRights;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.Sender;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Billing may use the part for "records", and the secret is in that for "pharmacy". */
class RightsTest {
  private static final Part SECRET = part("pharmacy", "{\"drug\":\"lithium\"}");
  private static final Part OPEN = part("records", "{\"n\":1}");
  private static final Part GUESS =
      part("pharmacy", "[{\"op\":\"test\",\"path\":\"/drug\",\"value\":\"lithium\"}]");
  private static final Event ORDER =
      Event.newBuilder()
          .setDatabase("pharmacy")
          .setType("order")
          .setValue(ByteString.copyFromUtf8("1"))
          .build();

  private final LoneShard shard = new LoneShard(Map.of());

  @BeforeEach
  void writeBothPartsAndLimitBilling() {
    shard.ask(commit(shard.ask(lock(PATIENT)).getGranted().getToken(), SECRET, OPEN));
    shard.setAccess(1, rule("billing", List.of("records"), List.of("records")));
  }

  @Test
  void aHiddenPartIsUnknownToAReadAGrantAndAPreviewWhetherOrNotItExists() {
    Request.Builder ahead = lock(PATIENT);
    ahead.getLockBuilder().setAhead(true);
    shard.ask(patch("lately", increment("records")));
    Granted preview = askAsBilling(ahead).getGranted();
    assertThat(preview.getPreview()).isTrue();

    for (EntityRecord record :
        List.of(
            preview.getRecord(),
            askAsBilling(read()).getRecord(),
            askAsBilling(only(read(), "pharmacy")).getRecord(),
            askAsBilling(lock("patient/new")).getGranted().getRecord())) {
      assertThat(record.toString()).doesNotContain("lithium");
      assertThat(record.getUnknownPartsList()).containsExactly("pharmacy");
      assertThat(record.getHiddenPartsList()).containsExactly("pharmacy");
    }
    assertThat(askAsBilling(read()).getRecord().getPartsCount()).isOne();
    assertThat(askAsBilling(only(read(), "records")).getRecord().getUnknownPartsList()).isEmpty();
  }

  @Test
  void anotherCallersReceiptShowsNoHiddenPart() {
    Saved own = shard.ask(only(patch("a", increment("records")), "pharmacy")).getSaved();
    assertThat(own.getPartsList()).containsExactly(SECRET);

    for (Request.Builder copy :
        List.of(
            patch("a", increment("records")),
            only(patch("a", increment("records")), "pharmacy"),
            only(patch("b", increment("records")), "pharmacy"))) {
      Saved shown = askAsBilling(copy).getSaved();
      assertThat(shown.getPartsList()).isEmpty();
      assertThat(shown.getHiddenPartsList()).containsExactly("pharmacy");
    }
  }

  @Test
  void aRepeatDoesNotTellThatAHiddenPartHasBeenDeleted() {
    askAsBilling(only(patch("a", increment("records")), "records", "pharmacy"));
    Saved before = askAsBilling(patch("a", increment("records"))).getSaved();

    shard.ask(commit(shard.ask(lock(PATIENT)).getGranted().getToken(), part("pharmacy", "")));

    assertThat(shard.ask(read()).getRecord().getPartsCount()).isOne();
    assertThat(askAsBilling(patch("a", increment("records"))).getSaved()).isEqualTo(before);
    assertThat(before.getHiddenPartsList()).containsExactly("pharmacy");
  }

  @Test
  void whatNeedsAMissingRightIsForbiddenAndTheGrantStands() {
    long version = shard.ask(read()).getRecord().getVersion();
    long token = askAsBilling(lock(PATIENT)).getGranted().getToken();
    Request.Builder thenWaits = commit(token, OPEN).addThenWaitsFor("pharmacy");
    for (Request.Builder request :
        List.of(
            commit(token, OPEN, part("pharmacy", "null")),
            withOrder(commit(token, OPEN)),
            withOrder(patch("a", increment("records"))),
            patch("b", GUESS),
            lockAfter("pharmacy"),
            await(version, "pharmacy"),
            thenWaits)) {
      assertThat(askAsBilling(request).getFailure())
          .as("%s", request)
          .matches(it -> it.getCode() == Code.FORBIDDEN && !it.getSettled());
    }

    assertThat(askAsBilling(commit(token, OPEN)).hasSaved()).isTrue();
    assertThat(shard.ask(read()).getRecord().getPartsList()).contains(SECRET);
  }

  @Test
  void theRightToReadAllowsATestAndNoChange() {
    shard.setAccess(2, rule("billing", List.of("*"), List.of("records")));

    assertThat(askAsBilling(patch("a", GUESS, increment("records"))).hasSaved()).isTrue();
    assertThat(codeOf(patch("b", increment("pharmacy")))).isEqualTo(Code.FORBIDDEN);
  }

  @Test
  void theRightToWriteAloneAllowsEventsAndAReplacementThatIsMeantToBeUnseen() {
    shard.setAccess(2, rule("billing", List.of(), List.of("pharmacy")));
    assertThat(codeOf(patch("a", GUESS))).isEqualTo(Code.FORBIDDEN);

    long token = askAsBilling(lock(PATIENT)).getGranted().getToken();
    assertThat(codeOf(commit(token, part("pharmacy", "1")))).isEqualTo(Code.UNKNOWN_PART);
    assertThat(askAsBilling(withOrder(commit(token))).hasSaved()).isTrue();
    token = askAsBilling(only(lock(PATIENT))).getGranted().getToken();
    assertThat(askAsBilling(commit(token, part("pharmacy", "1"))).hasSaved()).isTrue();
  }

  @Test
  void noWaiterAndNoGrantOutlivesItsRights() {
    long token = askAsBilling(lock(PATIENT)).getGranted().getToken();
    long waiter = shard.send(as("billing", Sender.Role.APPLICATION, lock(PATIENT)));
    shard.setAccess(2, AccessRule.newBuilder().setName("billing").setDenied(true));

    assertThat(shard.answerTo(waiter).getFailure().getCode()).isEqualTo(Code.NOT_LEADER);
    assertThat(codeOf(commit(token, OPEN))).isEqualTo(Code.FORBIDDEN);
    assertThat(codeOf(read())).isEqualTo(Code.FORBIDDEN);
  }

  @Test
  void aLeaderWhoseNodeNeverHeardOfTheRightsGoesByItsLog() {
    shard.beginAnotherReign();
    shard.restartWithFoundingList();

    assertThat(askAsBilling(read()).getRecord().getPartsList()).containsExactly(OPEN);
  }

  @Test
  void theRuleForAllFitsOnlyApplicationsAndNoRuleFitsANode() {
    shard.setAccess(
        2, rule("*", List.of(), List.of()), rule("billing", List.of("records"), List.of()));

    assertThat(partsSeenBy("other", Sender.Role.APPLICATION)).isZero();
    assertThat(partsSeenBy("other", Sender.Role.OPERATOR)).isEqualTo(2);
    assertThat(partsSeenBy("billing", Sender.Role.OPERATOR)).isOne();
    assertThat(partsSeenBy("billing", Sender.Role.NODE)).isEqualTo(2);
  }

  @Test
  void aListingNamesNoEntityThatHasOnlyHiddenPartsNotEvenInItsCursor() {
    for (int i = 0; i < 6_000; i++) {
      shard.ask(patch("a", increment("pharmacy")).setEntity("secret/" + i));
    }
    ListKeysRequest.Builder request =
        ListKeysRequest.newBuilder().setLimit(10).setSender(Sender.newBuilder().setName("billing"));
    KeysPage first = shard.listKeys(request);
    KeysPage second = shard.listKeys(request.setFrom(first.getNext()));

    assertThat(first.getNext().getHash()).isLessThan(second.getNext().getHash());
    assertThat(second.getNext().getHash()).isEqualTo(KeyHash.SPACE);
    assertThat(first + " " + second).containsOnlyOnce(PATIENT).doesNotContain("secret");
    assertThat(shard.listKeys(request.clear().setLimit(10).setPrefix("secret/")).getKeysList())
        .hasSize(10);
  }

  @Test
  void aListingIsRefusedWhileADatabaseThatItsCallerMayReadIsImporting() {
    shard.relist(
        2,
        Database.newBuilder().setId(1).setName("records"),
        Database.newBuilder().setId(2).setName("pharmacy").setImporting(true));
    ListKeysRequest.Builder request = ListKeysRequest.newBuilder().setLimit(10);

    assertThat(shard.listKeys(request))
        .isEqualTo(KeysPage.newBuilder().setImporting("pharmacy").build());
    request.getSenderBuilder().setName("billing");
    assertThat(shard.listKeys(request).getKeysList()).hasSize(1);
  }

  private int partsSeenBy(String name, Sender.Role role) {
    Response answer = shard.ask(as(name, role, read()));
    assertThat(answer.hasRecord()).isTrue();
    return answer.getRecord().getPartsCount();
  }

  private Code codeOf(Request.Builder request) {
    return askAsBilling(request).getFailure().getCode();
  }

  private Response askAsBilling(Request.Builder request) {
    return shard.ask(as("billing", Sender.Role.APPLICATION, request));
  }

  private static Request.Builder as(String name, Sender.Role role, Request.Builder request) {
    return request.setSender(Sender.newBuilder().setName(name).setRole(role));
  }

  private static Request.Builder withOrder(Request.Builder write) {
    if (write.hasPatch()) {
      write.getPatchBuilder().addEvents(ORDER);
    } else {
      write.getCommitBuilder().getUpdatesBuilder(0).addEvents(ORDER);
    }
    return write;
  }

  private static AccessRule.Builder rule(String name, List<String> read, List<String> write) {
    return AccessRule.newBuilder()
        .setName(name)
        .setParts(PartRights.newBuilder().addAllRead(read).addAllWrite(write));
  }
}
