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

/** Who gets an entity's next turn after a lease has run out. */
class WaitingLineTest {
  private static final Response NOT_YET = Response.getDefaultInstance();
  private static final Duration LEASE = Duration.ofMillis(Limits.DEFAULT_LEASE_MILLIS);

  private final LoneShard shard = new LoneShard(Map.of());

  private static Request.Builder of(long client) {
    return lock(PATIENT).setLock(Lock.newBuilder().setClient(client));
  }

  private void useTurn(long id) {
    assertThat(shard.answerTo(id).hasGranted()).isTrue();
    long token = shard.answerTo(id).getGranted().getToken();
    assertThat(shard.ask(commit(token, part("records", "1"))).hasSaved()).isTrue();
  }

  @Test
  void aLeaseThatRunsOutSendsAwayTheWaitersOfItsClientAndNoOthers() {
    shard.send(of(7));
    long same = shard.send(of(7));
    long other = shard.send(of(8));
    long nameless = shard.send(lock(PATIENT));
    shard.pass(LEASE);

    assertThat(shard.answerTo(same).getFailure().getCode()).isEqualTo(Code.BUSY);
    useTurn(other);
    useTurn(nameless);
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
