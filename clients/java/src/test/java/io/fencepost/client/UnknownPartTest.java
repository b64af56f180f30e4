package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.COMMIT;
import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.PATCH;
import static io.fencepost.protocol.Request.OperationCase.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.PartNames;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.RowWait;
import io.fencepost.protocol.Saved;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnknownPartTest extends ScriptedCluster {
  @Test
  void everyCallerOfASharedTurnFindsThePartUnknown() {
    List<EntityRecord> seen = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      client.updateAsync(
          PATIENT,
          record -> {
            seen.add(record);
            return noteVersion(record);
          });
    }
    grantWithoutLab();

    assertThat(seen).hasSize(2);
    for (EntityRecord record : seen) {
      assertThat(record.unknownParts()).containsExactly("lab");
      assertThatThrownBy(() -> record.part("lab")).isInstanceOf(UnknownPartException.class);
      assertThatThrownBy(record::parts).isInstanceOf(UnknownPartException.class);
    }
    assertThat(seen.get(1).knownParts()).containsOnlyKeys("pharmacy");
    assertThat(seen.get(1).part("billing")).isEmpty();
  }

  @Test
  void whoReadsOrWritesThePartRunsAgainLaterAndHoldsUpNobody() {
    var reader = client.updateAsync(PATIENT, UnknownPartTest::copyLab);
    var deleter = client.updateAsync(PATIENT, record -> Change.delete("lab"));
    var other = client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    grantWithoutLab();
    first.save(first.expect(COMMIT));
    assertSaved(other, 10);
    first.expectNothing();

    loop.advance(LONGEST_BACKOFF.dividedBy(10));
    first.grantNext(80);
    first.save(first.expect(COMMIT));

    assertThat(List.of(reader.join().version(), deleter.join().version())).containsOnly(80L, 81L);
  }

  @Test
  void anUpdateThatNeverGetsThePartIsBusy() {
    CompletableFuture<Result> reader =
        client.updateAsync(PATIENT, within(5), UnknownPartTest::copyLab);
    grantWithoutLab();
    first.expect(RELEASE);

    loop.advance(Duration.ofMillis(50));

    assertRefused(reader, Code.BUSY);
    assertThat(failureOf(reader)).hasCauseInstanceOf(UnknownPartException.class);
    first.expectNothing();
  }

  @Test
  void aSavedPatchStillGivesItsChangedParts() {
    var patched = client.patchAsync(PATIENT, Patch.create().increment("billing", "/n", 1));
    Request patch = first.expect(PATCH);
    first.answer(patch, Response.newBuilder().setSaved(Saved.newBuilder().addUnknownParts("lab")));

    assertThat(patch.getAllowUnknownParts()).isTrue();
    assertThat(patched.join().parts()).isEmpty();
    assertThatThrownBy(() -> patched.join().part("lab")).isInstanceOf(UnknownPartException.class);
  }

  @Test
  void aPatchNeverShowsAPartThatItHasAskedForAsAbsentUnlessItIs() {
    Saved.Builder absent = Saved.newBuilder().setOnly(PartNames.newBuilder().addDatabases("lab"));
    Saved.Builder forAnotherCopy = Saved.newBuilder().setOnly(PartNames.getDefaultInstance());

    assertThat(patchAskingForLab(absent).parts()).isEmpty();
    for (Saved.Builder answer : List.of(absent.clone().addUnknownParts("lab"), forAnotherCopy)) {
      assertThatThrownBy(patchAskingForLab(answer)::parts).isInstanceOf(UnknownPartException.class);
    }
  }

  private EntityRecord patchAskingForLab(Saved.Builder answer) {
    Patch patch = Patch.create().increment("billing", "/n", 1);
    var patched = client.patchAsync(PATIENT, client.options().withOnly("lab"), patch);
    first.answer(first.expect(PATCH), Response.newBuilder().setSaved(answer));
    return patched.join();
  }

  @Test
  void aWaitForRowsGoesAlongToTheNextLeaderButNotBeyondARefusal() {
    RowWait wait = RowWait.newBuilder().setDatabase(1).setWaitedMs(1_300).build();
    Failure.Builder handedOver =
        Failure.newBuilder().setCode(Code.NOT_LEADER).setLeader(second.leading(2));
    client.patchAsync(PATIENT, Patch.create().increment("lab", "/n", 1));
    first.answer(
        first.expect(PATCH), Response.newBuilder().setFailure(handedOver.addRowWaits(wait)));

    Request copy = second.expect(PATCH);
    assertThat(copy.getRowWaitsList()).containsExactly(wait);

    second.failCopy(copy, Code.BUSY);
    loop.advance(LONGEST_BACKOFF);
    assertThat(second.expect(PATCH).getRowWaitsList()).isEmpty();
  }

  private static Change copyLab(EntityRecord record) {
    return Change.put("billing", record.part("lab").orElse("0"));
  }

  @Test
  void callersShareAGrantOnlyIfTheyWantTheSamePartsAndNoneWaitsForAnother() {
    Options narrow = client.options().withOnly("pharmacy");
    var reader = client.updateAsync(PATIENT, narrow, UnknownPartTest::copyLab);
    var writer = client.updateAsync(PATIENT, narrow, record -> Change.put("lab", "1"));
    var unused = client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    Request lock = first.expect(LOCK);
    assertThat(first.expect(LOCK).getLock().hasOnly()).isFalse();
    Granted.Builder granted = Granted.newBuilder().setToken(10).setTokens(64).setLeaseMs(2_000);
    granted.getRecordBuilder().setOnly(lock.getLock().getOnly());
    first.answer(lock, Response.newBuilder().setGranted(granted));
    first.save(first.expect(COMMIT));

    assertThat(lock.getLock().getOnly().getDatabasesList()).containsExactly("pharmacy");
    assertThat(failureOf(reader)).isInstanceOf(UnknownPartException.class);
    assertSaved(writer, 10);
  }

  @Test
  void twoActorsShareNoGrantAndEachCommitNamesItsOwn() {
    var unused =
        client.updateAsync(
            PATIENT, client.options().withActor("ann"), ScriptedCluster::noteVersion);
    unused =
        client.updateAsync(
            PATIENT, client.options().withActor("bob"), ScriptedCluster::noteVersion);
    assertThat(first.expect(LOCK).getActor()).isEqualTo("ann");
    first.grantNext(10);

    assertThat(first.expect(COMMIT).getActor()).isEqualTo("bob");
  }

  private void grantWithoutLab() {
    Request lock = first.expect(LOCK);
    assertThat(lock.getAllowUnknownParts()).isTrue();
    Granted.Builder granted = Granted.newBuilder().setToken(10).setTokens(64).setLeaseMs(2_000);
    granted.getRecordBuilder().addUnknownParts("lab");
    first.answer(lock, Response.newBuilder().setGranted(granted));
  }
}
