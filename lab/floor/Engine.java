package floor;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;

/** The messages and syncs of Raft under a leader that never changes. */
final class Engine implements Link.Handler {
  private static final int APPEND = 10, APPENDED = 11, CONFIRM = 12, CONFIRMED = 13;

  private final Shard shard;
  private final Log log;
  private final ArrayDeque<ByteBuf> unreplayed = new ArrayDeque<>();
  private final ArrayDeque<Long> tickets = new ArrayDeque<>();
  private final Link[] followers = new Link[2];
  private final long[] followerSynced = new long[2];
  private Link leader;
  private long synced, committed, replayed;
  private boolean appended;

  Engine(Shard shard, Log log) {
    this.shard = shard;
    this.log = log;
  }

  void connect() throws InterruptedException {
    for (int i = 0; shard.leads && i < 2; i++) {
      followers[i] = shard.connectToPeer((shard.node + 1 + i) % 3);
    }
  }

  void propose(ByteBuf entry) {
    int length = entry.readableBytes();
    for (Link follower : followers) {
      follower.send(APPEND, 8 + length).writeLong(committed).writeBytes(entry, 0, length);
    }
    store(entry);
  }

  void confirm(long round) {
    for (Link follower : followers) {
      follower.send(CONFIRM, 16).writeLong(committed).writeLong(round);
    }
  }

  @Override
  public void frame(Link from, int type, ByteBuf body) {
    switch (type) {
      case APPEND -> {
        leader = from;
        committed = body.readLong();
        store(body.copy());
      }
      case CONFIRM -> {
        committed = body.readLong();
        from.send(CONFIRMED, 8).writeLong(body.readLong());
      }
      case APPENDED -> followerSynced[from == followers[0] ? 0 : 1] = body.readLong();
      case CONFIRMED ->
          shard.confirmed(body.readLong()); // the leader and one follower are a majority
      default -> throw new IllegalStateException("frame " + type);
    }
  }

  void beforeProposals() {
    long before = synced;
    for (; !tickets.isEmpty() && tickets.peek() <= log.synced; synced++) {
      tickets.remove();
    }
    if (shard.leads) {
      long a = followerSynced[0], b = followerSynced[1];
      committed =
          Math.max(Math.min(a, b), Math.min(synced, Math.max(a, b))); // the middle one of the three
      while (replayed < committed) {
        replayOne();
      }
    } else if (synced > before) {
      leader.send(APPENDED, 8).writeLong(synced);
    }
  }

  void afterProposals() {
    for (int i = 0; shard.leads && i < 2 && followers[i] != null; i++) {
      followers[i].flush(); // ahead of the answers to clients
    }
    if (appended) {
      appended = false;
      log.startSync();
    }
    if (replayed
        < committed) { // nobody waits for a follower's replay, so it comes last, and an entry at a
                       // time
      shard.loop.flush();
      replayOne();
      if (replayed < committed) {
        shard.loop.wakeBy(0);
      }
    }
  }

  private void store(ByteBuf entry) {
    tickets.add(log.append(shard.loop, shard.number, entry));
    unreplayed.add(entry);
    appended = true;
  }

  private void replayOne() {
    ByteBuf entry = unreplayed.remove();
    shard.replay(entry);
    entry.release();
    replayed++;
  }
}
