package io.fencepost.node.fitness;

import io.fencepost.node.fitness.Finding.Handicap;
import io.fencepost.protocol.Figures;
import io.fencepost.protocol.Fitness;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node should leave the lead to its peers, from its figures and theirs
 * (journal/fitness.md). Each node judges only itself. It is handed the time.
 *
 * <p>A node that leads nothing may look well for that very reason. So it is on probation before it
 * leads again, and for longer after each relapse.
 *
 * <p>A node that leads its peers' shards too may look slow for that very reason. So the unfit stay
 * a minority, whatever their reasons. One that would end that, with those that are about to join
 * them, <em>pleads</em> instead, which ends the others' probation. And no slow node begins to leave
 * its shards to peers that are full (journal/no-room-to-move.md).
 */
final class Judge {
  /** Between two looks. */
  static final Duration SPAN = Duration.ofMillis(400);

  static final Duration FIRST_PROBATION = Duration.ofSeconds(10);
  static final Duration LONGEST_PROBATION = Duration.ofMinutes(15);
  static final Duration FORGIVEN_AFTER = Duration.ofMinutes(10);

  /** For its peers to take their shards back, and for its queue to go. */
  static final Duration AFTER_A_PLEA = Duration.ofSeconds(8);

  private static final int PROBATION_GROWTH = 3;
  private static final Duration LEAST_DELAY = Duration.ofMillis(40);
  private static final int TIMES_WORSE = 4;
  private static final Duration LEAST_CUT = Duration.ofSeconds(1);

  /**
   * A fault must show at most of the last looks. One pause, however long, falls into one or two.
   */
  private static final int LOOKS = 8;

  private static final int BAD_LOOKS = 6;

  /** Beside a single peer, a node is needed for every commit whether it leads or not. */
  private static final int LEAST_PEERS = 2;

  private final Slowness slowness;
  private final DatabaseCuts cuts;

  private Finding finding = Finding.NONE;

  // A bit for each of the last looks.
  private int slowLooks;
  private int cutLooks;
  private int ailingLooks;
  private int doubtfulLooks;
  private int starvedLooks;

  private long probationNanos;
  private long wellSinceNanos;
  private boolean pleads;
  private @Nullable Long pleadedNanos;

  /**
   * @param tolerance is added to the least delays that count
   */
  Judge(Duration tolerance) {
    slowness = new Slowness(LEAST_DELAY.plus(tolerance).toMillis() * 1_000, TIMES_WORSE);
    cuts = new DatabaseCuts(LEAST_CUT.plus(tolerance).toMillis());
  }

  /**
   * @param peers the latest figures of those that were heard lately
   */
  Finding look(Figures own, Tempo tempo, List<Figures> peers, long nowNanos) {
    boolean isConvicted = !finding.equals(Finding.NONE);
    boolean wasSlow = finding.fitness() == Fitness.SLOW;
    boolean mayHandOver = peers.size() >= LEAST_PEERS && (wasSlow || !Slowness.areFull(peers));
    Finding slow = mayHandOver ? slowness.of(own, peers) : Finding.NONE;
    Finding doubt = slowness.halved().of(own, peers);
    boolean lacksProcessor = Slowness.peersHaveMoreProcessor(own, peers);
    slowLooks = remember(slowLooks, !slow.equals(Finding.NONE));
    doubtfulLooks = remember(doubtfulLooks, !doubt.equals(Finding.NONE) || lacksProcessor);
    starvedLooks = remember(starvedLooks, doubt.handicap() == Handicap.PROCESSOR);
    Finding cut = cuts.of(own, (tempo.hiccupMicros() + own.getLinksMicros()) / 1_000, peers);
    // The looks run while the allowance for its own delays does, and not after that.
    boolean seemsCut = !cuts.of(own, /* delayMillis= */ 0, peers).equals(Finding.NONE);
    boolean seemsSlow =
        !slow.equals(Finding.NONE) && (slow.handicap() != Handicap.PROCESSOR || lacksProcessor);
    cutLooks = remember(cutLooks, seemsCut);
    ailingLooks = remember(ailingLooks, seemsSlow || seemsCut);

    boolean isSlow = seemsSlow && Integer.bitCount(slowLooks) >= BAD_LOOKS;
    boolean isCut = !cut.equals(Finding.NONE) && Integer.bitCount(cutLooks) >= BAD_LOOKS;
    boolean hasFault = isSlow || isCut;
    pleads =
        hasFault && !isConvicted && isNoMinorityWith(peers, it -> it.getUnfit() || it.getAiling());
    if (pleads) {
      pleadedNanos = nowNanos;
    }

    if (hasFault && (isConvicted || !hasJustPleaded(nowNanos))) {
      convict(isSlow ? slow : cut, nowNanos);
    } else if (isConvicted
        && slow.equals(Finding.NONE)
        && !seemsCut
        && isNoMinorityWith(peers, it -> it.getUnfit() || it.getPleads())) {
      finding = Finding.NONE;
    } else if (isConvicted
        && (Integer.bitCount(doubtfulLooks) >= LOOKS / 2 || DatabaseCuts.lasts(finding, own))) {
      wellSinceNanos = nowNanos;
    } else if (nowNanos - wellSinceNanos >= probationNanos) {
      finding = Finding.NONE;
    }
    return finding;
  }

  /** Its peers hear of that some looks before a verdict, so that no two step down unawares. */
  boolean isAiling() {
    return Integer.bitCount(ailingLooks) >= LOOKS / 2;
  }

  boolean pleads() {
    return pleads;
  }

  private boolean hasJustPleaded(long nowNanos) {
    return pleadedNanos != null && nowNanos - pleadedNanos < AFTER_A_PLEA.toNanos();
  }

  /** Whether this node and those of its peers are half of all, or more. */
  private static boolean isNoMinorityWith(List<Figures> peers, Predicate<Figures> counts) {
    return peers.size() >= LEAST_PEERS
        && 2 * (1 + peers.stream().filter(counts).count()) >= 1 + peers.size();
  }

  boolean asksForShares() {
    return Integer.bitCount(starvedLooks) > 1 || finding.handicap() == Handicap.PROCESSOR;
  }

  private void convict(Finding found, long nowNanos) {
    if (finding.equals(Finding.NONE)) {
      boolean relapse =
          probationNanos > 0
              && nowNanos - wellSinceNanos < probationNanos + FORGIVEN_AFTER.toNanos();
      probationNanos =
          relapse
              ? Math.min(PROBATION_GROWTH * probationNanos, LONGEST_PROBATION.toNanos())
              : FIRST_PROBATION.toNanos();
    }
    finding = found;
    wellSinceNanos = nowNanos;
  }

  private static int remember(int looks, boolean latest) {
    return (looks << 1 | (latest ? 1 : 0)) & ((1 << LOOKS) - 1);
  }
}
