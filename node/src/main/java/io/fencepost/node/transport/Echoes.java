package io.fencepost.node.transport;

import io.fencepost.node.health.FailureLatch;
import io.fencepost.protocol.Echo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that this node's machine was set back together with its memory
 * (journal/evidence-outside-the-disks.md). Any thread may call.
 *
 * <p>It tells each peer a number, and each echoes the highest that it has heard. The number rises
 * only once it has been echoed, so a machine that went back cannot catch up by counting into dead
 * connections. An echo above the number proves that this node has said more than it remembers. No
 * clock takes part, so no pause and no broken link can look like that.
 */
public final class Echoes {
  /** Outlives the process, but not a boot of its machine. */
  public interface Memory {
    long[] echoes();

    /** At most {@link #MOST_NUMBERS}. */
    void keepEchoes(long[] numbers);

    /** Makes the next start a guarded one. */
    void vouchForNothing();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Echoes.class);
  private static final int MOST_PEERS = 256;
  private static final int NUMBERS_FOR_A_PEER = 3;
  public static final int MOST_NUMBERS = MOST_PEERS * NUMBERS_FOR_A_PEER;

  /** No count gets there, and one more still fits a long. */
  private static final long HIGHEST_COUNT = Long.MAX_VALUE / 2;

  private final LongPredicate isMember;
  private final Memory memory;
  private final FailureLatch latch;
  private final Map<Long, Echo> byPeer = new LinkedHashMap<>();
  private boolean wentBack;

  /**
   * @param isMember whether that number stands for another node of this cluster
   */
  public Echoes(LongPredicate isMember, Memory memory, FailureLatch latch) {
    this.isMember = isMember;
    this.memory = memory;
    this.latch = latch;
    long[] noted = memory.echoes();
    for (int i = 0; i < noted.length; i += NUMBERS_FOR_A_PEER) {
      byPeer.put(noted[i], echo(noted[i], noted[i + 1], noted[i + 2]));
    }
  }

  synchronized Echo toldTo(long peer) {
    Echo ours = byPeer.get(peer);
    return ours == null ? echo(peer, 0, 0) : ours;
  }

  public synchronized List<Echo> toldToAll() {
    return List.copyOf(byPeer.values());
  }

  /** If it says no, nothing more may be sent or handled. */
  public synchronized boolean hear(long peer, Echo theirs) {
    if (!wentBack && (byPeer.containsKey(peer) || admit(peer))) {
      compare(peer, isCount(theirs) ? theirs : Echo.getDefaultInstance());
    }
    return !wentBack;
  }

  private static boolean isCount(Echo echo) {
    return LongStream.of(echo.getOwn(), echo.getHeard())
        .allMatch(count -> 0 <= count && count < HIGHEST_COUNT);
  }

  /** Those who have left make room, but only when it is needed. */
  private boolean admit(long peer) {
    if (!isMember.test(peer)) {
      return false;
    }
    if (byPeer.size() == MOST_PEERS) {
      byPeer.keySet().removeIf(known -> !isMember.test(known));
    }
    return byPeer.size() < MOST_PEERS;
  }

  /** A number of 0 has yet to be chosen. It then goes on from the echo, whatever that is. */
  private void compare(long peer, Echo theirs) {
    Echo ours = toldTo(peer);
    if (ours.getOwn() > 0 && theirs.getHeard() > ours.getOwn()) {
      giveUpMemory();
      return;
    }
    long own = Math.max(ours.getOwn(), theirs.getHeard() + 1);
    Echo next = echo(peer, own, Math.max(ours.getHeard(), theirs.getOwn()));
    if (!next.equals(ours)) {
      byPeer.put(peer, next);
      note();
    }
  }

  /** The replicas open anew, through their guards, and with numbers that have yet to be chosen. */
  private void giveUpMemory() {
    wentBack = true;
    latch.trip(
        "its machine was set back to an earlier state",
        new IllegalStateException("a peer has heard more from it than it remembers"));
    memory.vouchForNothing();
    byPeer.replaceAll((peer, ours) -> echo(peer, 0, ours.getHeard()));
    note();
    LOG.error(
        "A peer has heard more from this node than it remembers, so its machine was set back to an earlier state. Its replicas take no part until all their peers have answered.");
  }

  /** Before any beat can carry the new numbers. */
  private void note() {
    memory.keepEchoes(
        byPeer.values().stream()
            .flatMapToLong(it -> LongStream.of(it.getPeer(), it.getOwn(), it.getHeard()))
            .toArray());
  }

  private static Echo echo(long peer, long own, long heard) {
    return Echo.newBuilder().setPeer(peer).setOwn(own).setHeard(heard).build();
  }
}
