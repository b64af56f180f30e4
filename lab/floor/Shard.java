package floor;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;

/** One replica of a shard: its records and, on the leader, the locks. Only its loop touches it. */
final class Shard implements Link.Handler {
  /** A record is its version, the part that updates replace, and a rest that stays. */
  static final int RECORD = 1024, PART = 600;

  // In flight at once.
  private static final int MOST_ROUNDS = 2;
  private static final int MOST_ENTRIES = 4;

  private static final class Waiter {
    Link link;
    int id, slot;
    long round, token;
    boolean committing;
    Waiter next, last; // only the first in line knows the last
  }

  final int node, number;
  final boolean leads;
  final Loop loop;
  final Engine engine;
  private final Options options;
  private final ByteBuf records;
  private final Waiter[] lines;
  private final ArrayDeque<Waiter> unconfirmed = new ArrayDeque<>();
  private final int shards;
  private ByteBuf entry;
  private long token, roundsBegun, roundsDone, proposed, replayed;
  private boolean roundWanted;

  Shard(Options options, int number, Loop loop, Log log) {
    this.options = options;
    this.number = number;
    this.loop = loop;
    node = options.number("id", 0);
    leads = number % 3 == node;
    shards = options.shards();
    lines = new Waiter[options.entities() / shards + 1];
    records = Unpooled.wrappedBuffer(new byte[lines.length * RECORD]);
    engine = new Engine(this, log);
    loop.atEndOfTurn(this::endTurn);
  }

  Link connectToPeer(int peer) throws InterruptedException {
    return loop.connect(options.peerAddress(peer, number), engine);
  }

  @Override
  public void frame(Link from, int type, ByteBuf body) {
    switch (type) {
      case Link.LOCK -> lock(from, body.readInt(), body.readInt() / shards);
      case Link.COMMIT -> commit(body.readInt() / shards, body.readLong(), body);
      case Link.STATS -> Stats.write(from.send(type, Stats.COUNT * 8), proposed, roundsBegun);
      case Link.AUDIT -> from.send(type, 8).writeLong(audit(body.readInt()));
      default -> throw new IllegalStateException("frame " + type);
    }
  }

  private void lock(Link from, int id, int slot) {
    Waiter waiter = new Waiter();
    waiter.link = from;
    waiter.id = id;
    waiter.slot = slot;
    if (lines[slot] == null) {
      lines[slot] = waiter;
    } else {
      lines[slot].last.next = waiter;
    }
    lines[slot].last = waiter;
    waiter.round = roundsBegun + 1; // a round that begins after it arrived
    roundWanted = true;
    unconfirmed.add(waiter);
  }

  void confirmed(long round) {
    roundsDone = Math.max(roundsDone, round);
    while (!unconfirmed.isEmpty() && unconfirmed.peek().round <= roundsDone) {
      grantIfDue(unconfirmed.remove());
    }
  }

  private void grantIfDue(Waiter waiter) {
    if (lines[waiter.slot] == waiter && waiter.round <= roundsDone && waiter.token == 0) {
      waiter.token = ++token;
      waiter
          .link
          .send(Link.GRANT, 12 + RECORD)
          .writeInt(waiter.id)
          .writeLong(token)
          .writeBytes(records, waiter.slot * RECORD, RECORD);
    }
  }

  private void commit(int slot, long token, ByteBuf part) {
    Waiter holder = lines[slot];
    if (holder == null || holder.token != token || holder.committing) {
      throw new IllegalStateException("not the holder");
    }
    holder.committing = true;
    if (entry == null) {
      entry = ByteBufAllocator.DEFAULT.directBuffer(16 << 10);
    }
    entry
        .writeInt(slot)
        .writeLong(records.getLong(slot * RECORD))
        .writeLong(token)
        .writeBytes(part, PART);
  }

  /** Runs on every replica. Only here does a lock pass on. */
  void replay(ByteBuf committed) {
    replayed++;
    while (committed.isReadable()) {
      int slot = committed.readInt();
      if (committed.readLong() != records.getLong(slot * RECORD)) {
        throw new IllegalStateException("an update does not follow its entity's version");
      }
      records.setBytes(slot * RECORD, committed, 8 + PART);
      if (leads) {
        Waiter holder = lines[slot];
        lines[slot] = holder.next;
        if (holder.next != null) {
          holder.next.last = holder.last;
          grantIfDue(holder.next);
        }
        holder.link.send(Link.ACK, 4).writeInt(holder.id);
      }
    }
  }

  /**
   * Whatever gathered in this turn, or while the window was full, leaves as one entry and one
   * round.
   */
  private void endTurn() {
    engine.beforeProposals();
    if (roundWanted && roundsBegun - roundsDone < MOST_ROUNDS) {
      roundWanted = false;
      engine.confirm(++roundsBegun);
    }
    if (entry != null && proposed - replayed < MOST_ENTRIES) {
      proposed++;
      engine.propose(entry);
      entry = null;
    }
    engine.afterProposals();
  }

  /** A digest of one generator's counters. The round tells the followers what is committed. */
  private long audit(int generator) {
    roundWanted = leads;
    long digest = 0;
    for (int slot = 0; slot < lines.length; slot++) {
      digest += Load.weight(slot) * records.getInt(slot * RECORD + 8 + 4 * generator);
    }
    return digest;
  }
}
