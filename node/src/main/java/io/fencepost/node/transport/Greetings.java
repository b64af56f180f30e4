package io.fencepost.node.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Echo;
import io.fencepost.protocol.PeerWire.Greeting;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.raft.NodeId;
import java.security.SecureRandom;

/**
 * What both ends of a connection say and check before anything else passes, since an address may
 * lead to any node of any cluster. Any thread may call.
 */
final class Greetings {
  /** Raise it with each addition to peer.proto, and send that only to peers that speak it. */
  static final int VERSION = 3;

  static final int MOST_LOOPS = Long.SIZE;

  private static final int OLDEST_VERSION = 3;

  private final Greeting own;
  private final Roster roster;
  private final Echoes echoes;

  Greetings(
      Charter charter,
      NodeId self,
      int loops,
      Roster roster,
      Echoes.Memory memory,
      FailureLatch latch) {
    checkArgument(loops <= MOST_LOOPS, "A node can have at most %s loops.", MOST_LOOPS);
    this.roster = roster;
    echoes =
        new Echoes(key -> roster.others().stream().anyMatch(it -> keyOf(it) == key), memory, latch);
    own =
        Greeting.newBuilder()
            .setVersion(VERSION)
            .setOldestVersion(OLDEST_VERSION)
            .setClusterId(charter.getClusterId())
            .setFoundingId(charter.getFoundingId())
            .setFrom(self.name())
            .setLife(new SecureRandom().nextLong())
            .setLoops(loops)
            .build();
  }

  Frame to(NodeId peer, int slot, long line) {
    return Frame.of(
        Head.newBuilder()
            .setGreeting(
                own.toBuilder()
                    .setTo(peer.name())
                    .setSlot(slot)
                    .setLine(line)
                    .setEcho(echoFor(peer))));
  }

  /**
   * Returns the sender.
   *
   * @throws IllegalArgumentException if it is to get nothing. The reason quotes none of its words.
   */
  NodeId check(Greeting theirs) {
    checkArgument(
        theirs.getVersion() >= OLDEST_VERSION && theirs.getOldestVersion() <= VERSION,
        "it speaks version %s of the protocol, and this node %s. Upgrade the older one",
        theirs.getVersion(),
        VERSION);
    checkArgument(theirs.getClusterId().equals(own.getClusterId()), "it is of another cluster");
    checkArgument(
        theirs.getFoundingId() == own.getFoundingId(), "it is of another founding of this cluster");
    // Rule only_the_recipient_answers.
    checkArgument(theirs.getTo().equals(own.getFrom()), "it takes this node for another");
    NodeId sender = new NodeId(theirs.getFrom());
    checkArgument(roster.others().contains(sender), "this node's charter does not name it");
    checkArgument(
        0 < theirs.getLoops() && theirs.getLoops() <= MOST_LOOPS, "its greeting is malformed");
    checkArgument(hear(sender, theirs.getEcho()), "this node's machine was set back");
    return sender;
  }

  Echo echoFor(NodeId peer) {
    return echoes.toldTo(keyOf(peer));
  }

  /** If it says no, nothing more may be sent or handled. */
  boolean hear(NodeId peer, Echo theirs) {
    return echoes.hear(keyOf(peer), theirs);
  }

  private long keyOf(NodeId node) {
    return Hashing.farmHashFingerprint64().hashString(node.name(), UTF_8).asLong()
        ^ own.getFoundingId();
  }
}
