package io.fencepost.harness.sim;

import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * By the committed logs: which of one database's updates are parked as rejected or failing, or
 * given up.
 */
final class Rejections {
  private record Name(String entity, long token) {}

  /** In the order decided, each once. */
  final List<GiveUp> givenUp = new ArrayList<>();

  private final Map<String, Long> parked = new HashMap<>();
  private final Map<Name, Integer> logSizeWhenGivenUp = new HashMap<>();
  private final Set<Name> staleOnceGivenUp = new HashSet<>();

  void parked(ParkedChain chain) {
    if (chain.getReason() == ParkedChain.Reason.REJECTED
        || chain.getReason() == ParkedChain.Reason.FAILING) {
      parked.put(chain.getEntity(), chain.getToken());
    } else {
      parked.remove(chain.getEntity());
    }
  }

  /** The wish is in the last entry of the log of the shard with that range. */
  void wished(QueueControl control, HashRange range, int logSize) {
    if (control.getRetryParked()) {
      parked.keySet().removeIf(entity -> KeyHash.contains(range, KeyHash.of(entity)));
    }
    parked.remove(control.getRetryEntity());
    GiveUp wish = control.getGiveUp();
    Name name = new Name(wish.getEntity(), wish.getToken());
    if (parked.remove(name.entity(), name.token())
        && logSizeWhenGivenUp.putIfAbsent(name, logSize) == null) {
      givenUp.add(wish);
    }
  }

  void foundStale(Write write) {
    Name name = new Name(write.getEntity(), write.getToken());
    if (logSizeWhenGivenUp.containsKey(name)) {
      staleOnceGivenUp.add(name);
    }
  }

  /** Whether the database has said, since the decision, that it had the token already. */
  boolean leavesDoubt(GiveUp giveUp) {
    return staleOnceGivenUp.contains(new Name(giveUp.getEntity(), giveUp.getToken()));
  }

  /** Whether that node has replayed a decision to give the write up. */
  boolean isGivenUp(Write write, Node node) {
    Integer logSize = logSizeWhenGivenUp.get(new Name(write.getEntity(), write.getToken()));
    return logSize != null && logSize <= node.replayed();
  }
}
