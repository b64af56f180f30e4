package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Saved;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeletedPartTest {
  private static final Part PHARMACY = part("pharmacy", "{\"n\":1}");

  private final LoneShard shard =
      new LoneShard(
          Map.of("idempotencyKeyMillis", 10_000, "receiptMillis", 1_000, "maxHoldMillis", 1_000));

  @Test
  void aRepeatShowsAPartThatWasReplacedButNotOneThatWasDeleted() {
    Saved first = visit("a");
    write("{}");
    assertThat(visit("a")).isEqualTo(first);

    write("null");

    assertThat(visit("a").getVersion()).isEqualTo(first.getVersion());
    assertThat(visit("a").getPartsList()).containsExactly(PHARMACY);
  }

  @Test
  void norOnceThePartIsThereAgain() {
    long version = visit("a").getVersion();
    write("null");
    Saved later = visit("b");
    shard.restartWithFoundingList();
    shard.pass(Duration.ofSeconds(14));

    assertThat(visit("a").getVersion()).isEqualTo(version);
    assertThat(visit("a").getPartsList()).as("parts of a repeat").containsExactly(PHARMACY);
    assertThat(visit("b")).isEqualTo(later);
    shard.pass(Duration.ofSeconds(30));
    assertThat(shard.receipts()).as("rows left, of which the last commit has one").isOne();
  }

  @Test
  void aPatchThatDeletedThePartItselfSaysSoAgain() {
    Request.Builder removal = patch("a", part("records", "[{\"op\":\"remove\",\"path\":\"\"}]"));
    removal.getPatchBuilder().setReturnParts(true);
    shard.ask(removal);

    assertThat(shard.ask(removal).getSaved().getPartsList()).containsExactly(part("records", ""));
  }

  @Test
  void aLeaderThatMayBeDeposedShowsNoPart() {
    Saved first = visit("a");
    Saved bare = shard.ask(patch("b", increment("records"))).getSaved();
    shard.cutOff();

    long repeat = shard.send(visiting("a"));

    assertThat(shard.answerTo(repeat).hasSaved()).as("shown without a majority").isFalse();
    assertThat(shard.ask(patch("b", increment("records"))).getSaved()).isEqualTo(bare);
    shard.resume();
    assertThat(shard.answerTo(repeat).getSaved()).isEqualTo(first);
  }

  @Test
  void theRepeatsThatWaitForThatAreBoundedInBytes() {
    write("{\"scan\":\"" + "x".repeat(1_000_000) + "\"}");
    Saved first = visit("a");
    shard.cutOff();

    long last = shard.send(Collections.nCopies(40, visiting("a")).toArray(Request.Builder[]::new));

    assertThat(shard.answerTo(last).getFailure().getCode()).isEqualTo(Code.BUSY);
    shard.resume();
    assertThat(visit("a")).isEqualTo(first);
  }

  @Test
  void aPartThatIsDeletedAgainAndAgainCountsOnceAgainstTheBudget() {
    LoneShard small = new LoneShard(Map.of("receiptBudgetBytes", 5_000));
    small.ask(patch("first", increment("pharmacy")));

    for (int n = 0; n < 400; n++) {
      long token = small.ask(lock(PATIENT)).getGranted().getToken();
      assertThat(small.ask(commit(token, part("records", "null"))).hasSaved()).isTrue();
    }

    assertThat(small.ask(patch("second", increment("pharmacy"))).hasSaved()).isTrue();
  }

  private Saved visit(String key) {
    return shard.ask(visiting(key)).getSaved();
  }

  private static Request.Builder visiting(String key) {
    Request.Builder request = patch(key, increment("records"), increment("pharmacy"));
    request.getPatchBuilder().setReturnParts(true);
    return request;
  }

  private void write(String value) {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    assertThat(shard.ask(commit(token, part("records", value))).hasSaved()).isTrue();
  }
}
