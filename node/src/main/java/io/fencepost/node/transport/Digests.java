package io.fencepost.node.transport;

import io.fencepost.node.loop.Loops;
import io.fencepost.node.transport.Receiver.Led;
import io.fencepost.protocol.PeerWire.Digest;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.raft.Lead;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Digests as frames, and back. Each covers one loop and goes on that loop's connection, so that one
 * from before an election cannot arrive after the new leader's first entries.
 */
final class Digests {
  private Digests() {}

  static Frame seal(Map<Integer, Led> leads) {
    Digest.Builder digest = Digest.newBuilder();
    leads.forEach(
        (group, led) ->
            digest.addLines(
                Digest.Line.newBuilder()
                    .setGroup(group)
                    .setHistory(led.history())
                    .setTerm(led.lead().term())
                    .setCommitted(Fields.encode(led.lead().committed()))));
    return Frame.of(Head.newBuilder().setDigest(digest));
  }

  static Receiver.Digest open(Digest sent, int sendersLoop, int sendersLoops) {
    Map<Integer, Led> leads = new HashMap<>();
    for (Digest.Line line : sent.getLinesList()) {
      Lead lead = new Lead(Fields.count(line.getTerm()), Fields.decode(line.getCommitted()));
      leads.put(line.getGroup(), new Led(line.getHistory(), lead));
    }
    return (group, history) -> {
      if (Loops.indexOf(group, sendersLoops) != sendersLoop) {
        return Optional.empty();
      }
      Led led = leads.get(group);
      return Optional.of(led != null && led.history() == history ? led.lead() : Lead.NONE);
    };
  }
}
