package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.Options;
import io.fencepost.client.Patch;
import io.fencepost.client.RefusedException;
import io.fencepost.client.Result;
import io.fencepost.protocol.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The Java library against three real nodes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class JavaClientTest {
  static final Patch VISIT = Patch.create().increment("records", "/visits", 1);

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(TestCluster::outlastingStalls);

  private final Fencepost client = CLUSTER.connect();

  @Test
  void updateIsReadBackAtItsOwnToken() {
    Thread caller = Thread.currentThread();
    Result result =
        client.update(
            "plain",
            record -> {
              assertThat(Thread.currentThread()).isSameAs(caller);
              return Change.put("pharmacy", "{\"dose\":5}").put("records", "12");
            });

    EntityRecord record = client.get("plain");
    assertThat(record.version()).isEqualTo(result.version());
    assertThat(record.part("pharmacy")).contains("{\"dose\":5}");
    client.update("plain", latest -> Change.delete("pharmacy"));
    assertThat(client.get("plain").parts()).containsOnlyKeys("records");
  }

  @Test
  void grantThatIsNotRenewedPassesOnAndItsCommitIsFenced() {
    Options frozen = client.options().withLease(Duration.ofMillis(100)).withAutoRenew(false);
    try (Grant stale = client.lock("frozen", frozen)) {
      Result newer = client.update("frozen", JavaClientTest::increment);

      assertThat(newer.version()).isGreaterThan(stale.token());
      assertRefused(stale.commitAsync(Change.put("pharmacy", "99")), Code.FENCED);
    }
    assertThat(count(client.get("frozen"))).isEqualTo(1);
  }

  @Test
  void commitOfNothingSucceedsOnlyWhileItsRecordIsTheLatest() {
    assertThat(client.lock("idle").commit(Change.none())).isEqualTo(new Result(0, false));

    Options frozen = client.options().withLease(Duration.ofMillis(100)).withAutoRenew(false);
    Grant stale = client.lock("idle", frozen);
    client.update("idle", JavaClientTest::increment);
    assertRefused(stale.commitAsync(Change.none()), Code.FENCED);
  }

  /** To hold the client's network thread is to freeze it, but with a known order at the thaw. */
  @Test
  void callThatBeginsAfterAFreezeIsNotAnsweredFromAGrantThatDiedInIt() throws Exception {
    HttpNode other = new HttpNode(CLUSTER.processes().nodes().get(0));
    Options brief = client.options().withLease(Duration.ofMillis(100));
    try (Fencepost frozen =
        Fencepost.builder(CLUSTER.processes().endpoints()).executor(Runnable::run).connect()) {
      long token = other.lock("drug");
      var early = frozen.updateAsync("drug", brief, record -> Change.none());
      // The read follows the Lock on one stream, so the Lock has queued once it is answered.
      frozen.get("drug");
      var stopUnlessStopped = new CompletableFuture<CompletableFuture<Result>>();
      var unused =
          frozen.updateAsync(
              "freezer",
              any -> {
                other.commit("drug", token, "{\"pharmacy\": 0}").ok();
                other.commit("drug", other.lock("drug"), "{\"pharmacy\": 5}").ok();
                stopUnlessStopped.complete(
                    frozen.updateAsync(
                        "drug",
                        brief,
                        record ->
                            count(record) == 0 ? Change.none() : Change.put("pharmacy", "0")));
                return Change.none();
              });

      assertThat(stopUnlessStopped.get().get().changed()).as("it stopped the drug").isTrue();
      assertThat(early.get().changed()).isFalse();
    }
    assertThat(count(client.get("drug"))).isZero();
  }

  @Test
  void renewedGrantOutlastsItsLease() throws InterruptedException {
    // The usual lease rightly ends in a stall of little more than a second.
    Duration lease = Duration.ofSeconds(8);
    try (Grant grant = client.lock("renewed", client.options().withLease(lease))) {
      Thread.sleep(2 * lease.toMillis());
      assertThat(grant.commit(increment(grant.record())).version()).isEqualTo(grant.token());
    }
  }

  @Test
  void callersThatThrowDawdleOrWriteNonsenseHarmNoOtherInTheirTurn() {
    RuntimeException allergy = new IllegalArgumentException("allergy");
    List<CompletableFuture<Result>> good = new ArrayList<>();
    CompletableFuture<Result> thrower;
    CompletableFuture<Result> notJson;
    CompletableFuture<Result> noSuchDatabase;
    try (Grant holdingThemUp = client.lock("turns")) {
      good.add(client.updateAsync("turns", JavaClientTest::increment));
      thrower = client.updateComposeAsync("turns", r -> CompletableFuture.failedFuture(allergy));
      good.add(client.updateComposeAsync("turns", JavaClientTest::incrementSlowly));
      good.add(client.updateAsync("turns", JavaClientTest::increment));
      notJson = client.updateAsync("turns", record -> Change.put("pharmacy", "{"));
      good.add(client.updateAsync("turns", JavaClientTest::increment));
      noSuchDatabase = client.updateAsync("turns", record -> Change.put("morgue", "1"));
      good.add(client.updateAsync("turns", JavaClientTest::increment));
    }

    assertThat(good.stream().map(CompletableFuture::join)).doesNotHaveDuplicates();
    assertThatThrownBy(thrower::join).hasCause(allergy);
    assertRefused(notJson, Code.INVALID);
    assertRefused(noSuchDatabase, Code.UNKNOWN_DATABASE);
    assertThat(count(client.get("turns"))).isEqualTo(good.size());
  }

  @Test
  void patchWithAnIdempotencyKeyTakesEffectOnceWhoeverSendsIt() {
    Patch once = VISIT.idempotencyKey("visit-1").returningParts();
    EntityRecord first = client.patch("keyed", once);
    try (Fencepost other = CLUSTER.connect()) {
      EntityRecord second = other.patch("keyed", once);
      assertThat(second.version()).isEqualTo(first.version());
      assertThat(second.parts()).isEqualTo(first.parts());
    }

    assertRefused(client.patchAsync("keyed", once.remove("records", "/x")), Code.REQUEST_REUSED);
    assertRefused(client.patchAsync("keyed", VISIT.ifVersion(0)), Code.PRECONDITION_FAILED);
    assertThat(client.get("keyed").part("records")).contains("{\"visits\":1}");
  }

  @Test
  void clientOfAnotherClusterIsToldSo() {
    try (Fencepost stranger =
        Fencepost.builder(CLUSTER.processes().endpoints()).clusterId("elsewhere").connect()) {
      Options brief = Options.DEFAULTS.withTimeout(Duration.ofMillis(200));
      eventually()
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> stranger.get("plain", brief))
                      .hasMessageContaining("not to elsewhere"));
    }
  }

  static long count(EntityRecord record) {
    return Long.parseLong(record.part("pharmacy").orElse("0"));
  }

  static Change increment(EntityRecord record) {
    return Change.put("pharmacy", Long.toString(count(record) + 1));
  }

  private static CompletableFuture<Change> incrementSlowly(EntityRecord record) {
    return supplyAsync(() -> increment(record), delayedExecutor(200, TimeUnit.MILLISECONDS));
  }

  private static void assertRefused(CompletableFuture<?> future, Code code) {
    assertThatThrownBy(future::join)
        .cause()
        .isInstanceOfSatisfying(
            RefusedException.class, refused -> assertThat(refused.code()).isEqualTo(code));
  }
}
