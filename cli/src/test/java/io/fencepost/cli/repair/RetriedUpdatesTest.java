package io.fencepost.cli.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ParkedChain;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The database has a backlog that never ends. Two of its updates were undecided. */
final class RetriedUpdatesTest implements RetriedUpdates.Observer {
  private static final long TOKEN = 7;
  private static final long MILLIS_FOR_EACH = 40_000;

  private final RetriedUpdates retried = new RetriedUpdates();
  private long nowMillis;
  private long lastToArrive = 2;
  private List<ClusterStatus.ParkedChain> parked = List.of();

  @BeforeEach
  void retry() {
    ParkedChain.Builder chain =
        ParkedChain.newBuilder().setToken(TOKEN).setReason(ParkedChain.Reason.UNDECIDED);
    List.of("1", "2").forEach(entity -> retried.add(chain.setEntity(entity).build()));
  }

  @Test
  void aSlowBacklogIsNoRefusal() throws InterruptedException {
    assertThat(retried.haveArrived(this)).isTrue();
    assertThat(nowMillis).isEqualTo(2 * MILLIS_FOR_EACH);
  }

  @Test
  void oneThatNeverArrivesEndsTheWait() throws InterruptedException {
    lastToArrive = 1;
    assertThat(retried.haveArrived(this)).isFalse();
  }

  @Test
  void oneThatIsRefusedAgainEndsItAtOnce() throws InterruptedException {
    parked = List.of(new ClusterStatus.ParkedChain("2", TOKEN, "REJECTED", 0));
    assertThat(retried.haveArrived(this)).isFalse();
    assertThat(nowMillis).isZero();
  }

  @Override
  public ClusterStatus.Database queue() {
    long oldestMillis = nowMillis + 1_000;
    return new ClusterStatus.Database(
        "lab",
        "catching_up",
        true,
        100,
        0,
        oldestMillis,
        parked.size(),
        parked,
        List.of(),
        List.of(),
        false,
        1,
        1,
        null,
        0,
        0,
        0,
        0,
        0,
        0,
        null,
        null);
  }

  @Override
  public List<ComparedEntity> look(List<String> entities) {
    long arrived = Math.min(lastToArrive, nowMillis / MILLIS_FOR_EACH);
    return entities.stream()
        .map(
            it ->
                ComparedEntity.newBuilder()
                    .setEntity(it)
                    .setDatabaseToken(Long.parseLong(it) <= arrived ? TOKEN : 0)
                    .build())
        .toList();
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public void pause(Duration time) {
    nowMillis += time.toMillis();
  }
}
