package io.fencepost.node.fitness;

import com.google.common.collect.Maps;
import io.fencepost.protocol.Figures;
import io.fencepost.protocol.Fitness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Puts this node's figures beside its peers'. What is slow at most nodes lengthens the time-outs,
 * and what is slow here alone costs this node the lead. So no sick node is waited for any longer.
 */
public final class Checkup {
  /** Longer than a peer's silence, since a node whose links are bad hears only now and then. */
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A pause of all is no reason to wait that long again. Failures lengthen time-outs further. */
  private static final long LONGEST_ROUND_MICROS = TimeUnit.SECONDS.toMicros(1);

  /** For one look. With less, few callers would notice other work. */
  private static final long BUSY_BYTES = 400 << 10;

  private static final class News {
    final Tempo tempo = new Tempo();
    Figures figures = Figures.getDefaultInstance();
    long heardNanos;
  }

  private final Condition condition;
  private final Gauges gauges;
  private final Judge judge;
  private final Tempo tempo = new Tempo();
  private final Map<String, News> peers = new HashMap<>();

  private Finding measured = Finding.NONE;
  private long hiccupMicros;
  private long liveBytes;

  /**
   * @param tolerance is added to the least delays that make a node unfit
   */
  public Checkup(Condition condition, Gauges gauges, Duration tolerance) {
    this.condition = condition;
    this.gauges = gauges;
    judge = new Judge(tolerance);
  }

  public void hear(String peer, Figures figures, long nowNanos) {
    News news = peers.computeIfAbsent(peer, unknown -> new News());
    news.heardNanos = nowNanos;
    news.tempo.add(figures);
    news.figures = news.tempo.smoothed(figures);
  }

  /** For the new entries that the node has sent its peers. */
  public void replicated(long bytes) {
    liveBytes += bytes;
  }

  /**
   * Call it at each beat. Returns new figures for the peers, when there are any.
   *
   * @param tripsNanos the round trip to each peer that was heard lately
   */
  public Optional<Figures> beat(
      long[] tripsNanos, Predicate<String> isAlive, boolean demoted, long nowNanos) {
    peers.values().removeIf(news -> nowNanos - news.heardNanos > FRESH_NANOS);
    Optional<Figures> taken = Optional.empty();
    if (gauges.sample(toNearerHalf(tripsNanos), nowNanos) >= Judge.SPAN.toNanos()) {
      taken = Optional.of(look(nowNanos));
    }
    List<Tempo> alive = new ArrayList<>(List.of(tempo));
    peers.forEach(
        (name, news) -> {
          if (isAlive.test(name)) {
            alive.add(news.tempo);
          }
        });
    hiccupMicros = Tempo.median(alive, Tempo::hiccupMicros);
    long roundMicros = Math.min(LONGEST_ROUND_MICROS, Tempo.median(alive, Tempo::roundMicros));
    condition.publish(
        demoted && measured.equals(Finding.NONE) ? Finding.DEMOTED : measured,
        TimeUnit.MICROSECONDS.toNanos(roundMicros));
    return taken;
  }

  private Figures look(long nowNanos) {
    List<Figures> heard = peers.values().stream().map(it -> it.figures).toList();
    boolean asks = judge.asksForShares();
    double share =
        condition.trials().take(asks || heard.stream().anyMatch(Figures::getAsksForShares));
    Figures.Builder taken =
        gauges.take(share).setAsksForShares(asks).setBusy(liveBytes >= BUSY_BYTES);
    liveBytes = 0;
    Figures own = condition.spareTime().look(condition.withDatabases(taken), heard);
    tempo.add(own);
    measured = judge.look(own, tempo, heard, nowNanos);
    condition.publish(
        Map.copyOf(Maps.transformValues(peers, it -> it.figures.getSlowness())),
        Slowness.copes(own, heard));
    return own.toBuilder()
        .setPleads(judge.pleads())
        .setAiling(judge.isAiling())
        .setUnfit(!measured.equals(Finding.NONE))
        .setSlowness(measured.fitness() == Fitness.SLOW ? measured.why() : "")
        .build();
  }

  /** One slow link is no more this end's fault than the other's, and a majority can avoid it. */
  private static long toNearerHalf(long[] tripsNanos) {
    int nearer = Math.max(0, tripsNanos.length - 1) / 2;
    return Arrays.stream(tripsNanos).sorted().skip(nearer).findFirst().orElse(0);
  }

  /** For so long, half of the nodes or more have lately stood still. */
  public long hiccupMillis() {
    return hiccupMicros / 1_000;
  }
}
