package io.fencepost.node.transport;

import com.google.common.util.concurrent.RateLimiter;
import io.fencepost.raft.NodeId;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replication port, and those who have called it and have yet to say who they are. */
final class Door implements AutoCloseable {
  /** One more pushes out the oldest, so that silent callers cannot keep a peer out. */
  static final int MOST_UNKNOWN = 256;

  private static final Logger LOG = LoggerFactory.getLogger(Door.class);

  private final Sockets sockets;
  private final Greetings greetings;
  private final BiConsumer<NodeId, Caller> admit;
  private final RateLimiter warnings = RateLimiter.create(1 / 30.0);
  private final Channel port;

  /** It belongs to the thread of the bulk. */
  private final Set<Channel> unknown = new LinkedHashSet<>();

  /**
   * @param admit is given each member that calls, on the thread of the beats
   */
  Door(
      String host,
      int portNumber,
      Sockets sockets,
      Greetings greetings,
      BiConsumer<NodeId, Caller> admit) {
    this.sockets = sockets;
    this.greetings = greetings;
    this.admit = admit;
    port = sockets.listen(host, portNumber, this::answer);
  }

  private Caller answer(Channel channel) {
    unknown.removeIf(each -> !each.isOpen());
    if (unknown.size() >= MOST_UNKNOWN) {
      Channel oldest = unknown.iterator().next();
      unknown.remove(oldest);
      oldest.close();
    }
    unknown.add(channel);
    return new Caller(channel, this, sockets, greetings);
  }

  void greeted(Channel channel, NodeId peer, Caller caller) {
    unknown.remove(channel);
    sockets.run(Sockets.BEATS, () -> admit.accept(peer, caller));
  }

  /** Broken connections and handshakes are for the caller to report, who knows whom it wanted. */
  void failed(Channel channel, Throwable why) {
    if (why instanceof RuntimeException && warnings.tryAcquire()) {
      LOG.warn(
          "Closed a replication connection from {}: {}", channel.remoteAddress(), why.getMessage());
    } else {
      LOG.debug("A replication connection from {} failed", channel.remoteAddress(), why);
    }
  }

  @Override
  public void close() {
    port.close().awaitUninterruptibly();
  }
}
