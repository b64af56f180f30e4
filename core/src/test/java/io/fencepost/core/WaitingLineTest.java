package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Who gets an entity's next turn, beside reruns and after a lease has run out. */
class WaitingLineTest {
  private static final Response NOT_YET = Response.getDefaultInstance();
  private static final Duration LEASE = Duration.ofMillis(Limits.DEFAULT_LEASE_MILLIS);

  private final LoneShard shard = new LoneShard(Map.of());

  private static Request.Builder rerun() {
    return lock(PATIENT).setLock(Lock.newBuilder().setRerun(true));
  }

  private static Request.Builder of(long client) {
    return lock(PATIENT).setLock(Lock.newBuilder().setClient(client));
  }

  private void useTurn(long id, long millis) {
    assertThat(shard.answerTo(id).hasGranted()).isTrue();
    shard.pass(Duration.ofMillis(millis));
    long token = shard.answerTo(id).getGranted().getToken();
    assertThat(shard.ask(commit(token, part("records", "1"))).hasSaved()).isTrue();
  }

  @Test
  void aRerunKeepsItsPlaceUnlessAnotherHasJustHadItsTurn() {
    long holder = shard.send(lock(PATIENT));
    long earlier = shard.send(lock(PATIENT));
    long rerun = shard.send(rerun());
    long later = shard.send(lock(PATIENT));

    useTurn(holder, 100);
    useTurn(earlier, 100);
    useTurn(rerun, 100);
    useTurn(later, 100);
  }

  @Test
  void afterARerunOthersPassTheNextForAsLongAsItTook() {
    long first = shard.send(rerun());
    long second = shard.send(rerun());
    long[] later = {
      shard.send(lock(PATIENT)), shard.send(lock(PATIENT)), shard.send(lock(PATIENT))
    };

    useTurn(first, 100);
    useTurn(later[0], 60);
    useTurn(later[1], 60);
    useTurn(second, 0);
    useTurn(later[2], 0);
  }

  @Test
  void rerunsDoNotWaitForNobody() {
    long first = shard.send(rerun());
    long second = shard.send(rerun());

    useTurn(first, 1_000);
    useTurn(second, 0);
  }

  @Test
  void onceTheOthersHaveCaughtUpNobodyPassesARerunThatWaitsForACommit() {
    long first = shard.send(rerun());
    long second = shard.send(rerun());
    shard.pass(Duration.ofMillis(100));
    shard.stallSyncs();
    shard.send(commit(shard.answerTo(first).getGranted().getToken(), part("records", "1")));
    long later = shard.send(lock(PATIENT).setLock(Lock.newBuilder().setAhead(true)));

    assertThat(shard.answerTo(later)).isEqualTo(NOT_YET);
    shard.resume();
    useTurn(second, 0);
    useTurn(later, 0);
  }

  @Test
  void aLeaseThatRunsOutSendsAwayTheWaitersOfItsClientAndNoOthers() {
    shard.send(of(7));
    long same = shard.send(of(7));
    long other = shard.send(of(8));
    long nameless = shard.send(lock(PATIENT));
    shard.pass(LEASE);

    assertThat(shard.answerTo(same).getFailure().getCode()).isEqualTo(Code.BUSY);
    useTurn(other, 0);
    useTurn(nameless, 0);
  }

  @Test
  void callersWithoutANameAreNotOneClient() {
    shard.send(lock(PATIENT));
    long second = shard.send(lock(PATIENT));
    long third = shard.send(lock(PATIENT));
    shard.pass(LEASE);

    assertThat(shard.answerTo(second).hasGranted()).isTrue();
    assertThat(shard.answerTo(third)).isEqualTo(NOT_YET);
  }
}
