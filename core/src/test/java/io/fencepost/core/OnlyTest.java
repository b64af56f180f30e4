package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.only;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static io.fencepost.core.Requests.read;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Saved;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OnlyTest {
  private static final Part SCAN = part("records", "\"" + "x".repeat(1_000_000) + "\"");
  private static final Part DOSE = part("pharmacy", "{\"n\":1}");

  private final LoneShard shard = new LoneShard(Map.of());

  @BeforeEach
  void writeBothParts() {
    write(SCAN, DOSE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGrantOrPreviewLeavesTheLargePartOutAndItsCommitLeavesItAlone(boolean ahead) {
    Request.Builder lock = only(lock(PATIENT), "pharmacy");
    lock.getLockBuilder().setAhead(ahead);
    Granted granted = shard.ask(lock).getGranted();
    Part next = part("pharmacy", "2");
    shard.ask(commit(granted.getToken(), next));

    assertThat(granted.getPreview()).isEqualTo(ahead);
    assertThat(granted.getRecord().getPartsList()).containsExactly(DOSE);
    assertThat(granted.getRecord().getOnly().getDatabasesList()).containsExactly("pharmacy");
    assertThat(granted.getSerializedSize()).isLessThan(100);
    assertThat(shard.ask(read()).getRecord().getPartsList()).containsExactly(SCAN, next);
  }

  @Test
  void aPartThatWasNotAskedForIsReplacedInItsChain() {
    long first = shard.ask(read()).getRecord().getVersion();
    Granted granted = shard.ask(only(lock(PATIENT))).getGranted();
    shard.ask(commit(granted.getToken(), part("records", "1")));
    shard.pass(Duration.ofSeconds(1));

    assertThat(granted.getRecord().getPartsList()).isEmpty();
    assertThat(granted.getRecord().hasOnly()).isTrue();
    assertThat(shard.writesTaken())
        .filteredOn(it -> it.getToken() == granted.getToken())
        .singleElement()
        .matches(it -> it.getPrevious() == first && !it.getFirst());
  }

  @Test
  void smallUpdatesBesideALargePartReadItOnlyOnceAndNobodyIsShownItsOutline() {
    shard.ask(only(read(), "pharmacy"));
    int reads = shard.recordsRead();
    for (int i = 0; i < 10; i++) {
      shard.ask(patch("key" + i, increment("pharmacy")));
      Granted granted = shard.ask(only(lock(PATIENT), "pharmacy")).getGranted();
      assertThat(granted.getRecord().getPartsList()).containsExactly(part("pharmacy", "{\"n\":2}"));
      shard.ask(commit(granted.getToken(), DOSE));
    }
    assertThat(shard.recordsRead()).isEqualTo(reads);

    assertThat(shard.ask(read()).getRecord().getPartsList()).containsExactly(SCAN, DOSE);
    assertThat(
            shard.ask(only(patch("a", increment("pharmacy")), "records")).getSaved().getPartsList())
        .containsExactly(SCAN);
    Part grown = part("pharmacy", "{\"scan\":\"" + "y".repeat(100_000) + "\"}");
    write(part("records", "1"), grown);
    assertThat(shard.ask(only(read(), "records")).getRecord().getPartsList())
        .containsExactly(part("records", "1"));
    assertThat(shard.ask(only(read(), "pharmacy")).getRecord().getPartsList())
        .containsExactly(grown);
    assertThat(shard.ask(patch("b", increment("pharmacy"))).hasSaved()).isTrue();
  }

  @Test
  void aReadSaysWhatItWasAskedFor() {
    EntityRecord record = shard.ask(only(read(), "pharmacy")).getRecord();

    assertThat(record.getPartsList()).containsExactly(DOSE);
    assertThat(record.getOnly().getDatabasesList()).containsExactly("pharmacy");
    assertThat(shard.ask(read()).getRecord().hasOnly()).isFalse();
  }

  @Test
  void aPatchReturnsThoseThatItNamesWhetherOrNotItChangedThem() {
    Saved other = shard.ask(only(patch("a", increment("pharmacy")), "records")).getSaved();
    Saved own = shard.ask(only(patch("b", increment("pharmacy")), "pharmacy")).getSaved();

    assertThat(other.getPartsList()).containsExactly(SCAN);
    assertThat(own.getPartsList()).containsExactly(part("pharmacy", "{\"n\":3}"));
  }

  @Test
  void aRepeatCallsNoPartAbsentThatItsReceiptCannotShow() {
    shard.ask(only(patch("a", increment("pharmacy")), "pharmacy"));
    Request.Builder repeat = only(patch("a", increment("pharmacy")), "records", "pharmacy");
    Saved wider = shard.ask(repeat).getSaved();
    write(part("pharmacy", "null"));
    Saved afterDeletion = shard.ask(repeat).getSaved();

    assertThat(wider.getOnly().getDatabasesList()).containsExactly("pharmacy");
    assertThat(afterDeletion.getPartsList()).isEmpty();
    assertThat(afterDeletion.hasOnly()).isTrue();
    assertThat(afterDeletion.getOnly().getDatabasesList()).isEmpty();
  }

  @Test
  void aMisspeltOrRepeatedNameIsRefused() {
    for (Request.Builder request :
        List.of(read(), lock(PATIENT), patch("a", increment("records")))) {
      assertThat(shard.ask(only(request, "farmacy")).getFailure().getCode())
          .isEqualTo(Code.UNKNOWN_DATABASE);
      assertThat(RequestCheck.problemWith(only(request, "records", "records").build())).isPresent();
    }
  }

  private void write(Part... parts) {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    assertThat(shard.ask(commit(token, parts)).hasSaved()).isTrue();
  }
}
