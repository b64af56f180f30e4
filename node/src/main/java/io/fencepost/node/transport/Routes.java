package io.fencepost.node.transport;

import io.fencepost.raft.Message;
import io.fencepost.raft.Message.Append;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Chooses the connection for each message to one peer. Each loop calls it for its own groups. */
final class Routes {
  /** A follower that keeps up is sent committed entries seldom, and few at a time. */
  static final int CATCHING_UP_BYTES = 64 << 10;

  /** Where on the line of the bulk a group's last old entries end. */
  private record Detour(Line line, long endBytes) {}

  private final Peer peer;
  private final Map<Integer, Detour> detours = new ConcurrentHashMap<>();

  private final CatchUpPace pace = new CatchUpPace();

  /** It belongs to the thread of the beats. */
  private long liveBytes;

  Routes(Peer peer) {
    this.peer = peer;
  }

  static boolean isOfGuard(Message message) {
    return !(message instanceof Message.InTerm);
  }

  private static boolean isOfElection(Message message) {
    return message instanceof Message.PreVote
        || message instanceof Message.PreVoted
        || message instanceof Message.VoteRequest
        || message instanceof Message.Voted
        || message instanceof Message.TakeOver;
  }

  boolean send(int group, int loop, Message message, Frame frame) {
    if (message instanceof Append append) {
      if (frame.bytes() >= CATCHING_UP_BYTES && isCommitted(append)) {
        return beginDetour(group, frame);
      } else if (isOnDetour(group)) {
        return peer.send(Sockets.BULK, frame);
      }
    } else if (isOfGuard(message) || isOfElection(message)) {
      return peer.send(Sockets.BEATS, frame);
    }
    return peer.send(Sockets.FIRST_LOOP + loop, frame);
  }

  /** What the loops have sent since the last call, which was a beat ago. */
  long takeLiveBytes(int slots) {
    long before = liveBytes;
    liveBytes = IntStream.range(Sockets.FIRST_LOOP, slots).mapToLong(this::takenBytes).sum();
    return liveBytes - before;
  }

  /**
   * @param mostLiveBytes of all peers, in the last beat
   */
  void paceCatchingUp(long mostLiveBytes) {
    pace.beat(mostLiveBytes, takenBytes(Sockets.BULK));
  }

  private long takenBytes(int slot) {
    Line line = peer.line(slot);
    return line == null ? 0 : line.takenBytes();
  }

  /** It leaves room for the parts of copies. */
  boolean hasRoomToCatchUp() {
    Line bulk = peer.line(Sockets.BULK);
    return bulk != null
        && bulk.isOpen()
        && bulk.queuedBytes() < Line.MOST_QUEUED_BYTES / 4
        && pace.allows(bulk.takenBytes());
  }

  private static boolean isCommitted(Append append) {
    return append.previous().index() + append.entries().size() <= append.commitIndex();
  }

  private boolean beginDetour(int group, Frame frame) {
    io.fencepost.raft.Probe.add("old", frame.bytes());
    Line bulk = peer.line(Sockets.BULK);
    if (bulk == null || !bulk.send(frame)) {
      return false;
    }
    detours.put(group, new Detour(bulk, bulk.takenBytes()));
    return true;
  }

  /** Later entries must not overtake the old ones, or those would all be sent again. */
  private boolean isOnDetour(int group) {
    Detour detour = detours.isEmpty() ? null : detours.get(group);
    if (detour == null) {
      return false;
    }
    if (detour.line.isOpen() && detour.line.arrivedBytes() < detour.endBytes) {
      return true;
    }
    detours.remove(group);
    return false;
  }
}
