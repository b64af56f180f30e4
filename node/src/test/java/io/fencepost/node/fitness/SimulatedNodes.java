package io.fencepost.node.fitness;

import io.fencepost.node.fitness.Finding.Handicap;
import io.fencepost.protocol.Figures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The real checkups of a few nodes, on simulated disks, loops and links. A healthy node is noisy: a
 * sync, a turn or a packet is now and then very late.
 */
final class SimulatedNodes {
  private static final long MILLISECOND = 1_000_000;
  private static final Duration BEAT = Duration.ofMillis(50);

  private record Event(long nanos, Runnable work) {}

  final class Node implements Gauges.Worker {
    final Condition condition = new Condition();
    final Checkup checkup =
        new Checkup(condition, new Gauges(List.of(this), condition.writes(), BEAT), Duration.ZERO);

    /** Each new one, with the second at which it came. */
    final List<Handicap> changes = new ArrayList<>();

    final List<Long> changeSeconds = new ArrayList<>();

    long syncMillis = 1;
    long linkMillis = 1;
    long turnMillis = 1;

    /** One turn in eight takes so long. */
    long longTurnMillis;

    /** Added to the link's time only while it leads. */
    long congestionMillis;

    long behindMillis;
    double processorShare = 1;
    long nextPauseMillis;
    boolean demoted;
    boolean dead;

    private final String name;
    private long usedNanos;
    private long beatNanos = nowNanos;
    private Handicap before = Handicap.NONE;

    Node(int number) {
      name = "node-" + number;
      after(random.nextLong(400 * MILLISECOND), this::beat);
    }

    Handicap handicap() {
      return condition.finding().handicap();
    }

    @Override
    public long lateNanos() {
      return noisy(longTurnMillis > 0 && random.nextInt(8) == 0 ? longTurnMillis : turnMillis);
    }

    @Override
    public long behindNanos() {
      return noisy(behindMillis);
    }

    @Override
    public long usedNanos() {
      return usedNanos;
    }

    private void beat() {
      if (dead) {
        return;
      }
      usedNanos += (long) (processorShare * (nowNanos - beatNanos));
      beatNanos = nowNanos;
      condition.trials().runIfWanted(this::tryProcessor);
      condition.writes().begin(nowNanos - noisy(syncMillis));
      condition.writes().end(nowNanos);
      List<Node> peers = all.stream().filter(it -> !it.equals(this) && !it.dead).toList();
      long[] trips = peers.stream().mapToLong(this::tripNanos).toArray();
      checkup
          .beat(
              trips, peer -> peers.stream().anyMatch(it -> it.name.equals(peer)), demoted, nowNanos)
          .ifPresent(figures -> peers.forEach(peer -> tell(peer, figures)));
      if (handicap() != before) {
        before = handicap();
        changes.add(before);
        changeSeconds.add((nowNanos - startNanos) / (1_000 * MILLISECOND));
      }
      after(BEAT.toNanos() + nextPauseMillis * MILLISECOND + noisy(0), this::beat);
      nextPauseMillis = 0;
    }

    private double tryProcessor() {
      return 1 / (1 + (1 / processorShare - 1) * random.nextDouble(0.5, 1.5));
    }

    private void tell(Node peer, Figures figures) {
      after(tripNanos(peer) / 2, () -> peer.checkup.hear(name, figures, nowNanos));
    }

    private long tripNanos(Node peer) {
      return noisy(ownLinkMillis() + peer.ownLinkMillis());
    }

    private long ownLinkMillis() {
      return linkMillis + (handicap() == Handicap.NONE ? congestionMillis : 0);
    }
  }

  final List<Node> all;
  final Node first;

  final SplittableRandom random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos));
  private final long startNanos;
  private long nowNanos;

  SimulatedNodes(int seed, int count) {
    random = new SplittableRandom(seed);
    startNanos = random.nextLong(-(1L << 60), 1L << 60);
    nowNanos = startNanos;
    all = IntStream.range(0, count).mapToObj(Node::new).toList();
    first = all.get(0);
    pass(5);
  }

  List<Node> others() {
    return all.subList(1, all.size());
  }

  void pass(double seconds) {
    long endNanos = nowNanos + (long) (seconds * 1_000 * MILLISECOND);
    while (events.element().nanos <= endNanos) {
      Event next = events.remove();
      nowNanos = next.nanos;
      next.work.run();
    }
    nowNanos = endNanos;
  }

  long nowNanos() {
    return nowNanos;
  }

  void after(long nanos, Runnable work) {
    events.add(new Event(nowNanos + nanos, work));
  }

  private long noisy(long millis) {
    long spikeMillis = random.nextInt(100) == 0 ? 1L << random.nextInt(8) : 0;
    return (long) ((millis * random.nextDouble(0.7, 1.3) + spikeMillis) * MILLISECOND);
  }
}
