package io.fencepost.node.replication;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.google.common.util.concurrent.MoreExecutors;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One round that asks the other replicas for the term on their disks. A later leader needs the
 * votes of a majority, and each voter stores the later term first. So if a majority still has this
 * term, nobody had been elected after this leader when the round began.
 *
 * <p>It takes none of JRaft's locks on either side, and travels apart from entries.
 */
final class Confirmation implements InvokeCallback {
  private static final int TIMEOUT_MS = Engine.ELECTION_TIMEOUT_MS / 2;

  private final long term;
  private final Consumer<Boolean> ended;
  private final AtomicInteger missingYeses;
  private final AtomicInteger fatalNoes;

  private Confirmation(long term, int others, Consumer<Boolean> ended) {
    this.term = term;
    this.ended = ended;
    int needed = (others + 1) / 2;
    missingYeses = new AtomicInteger(needed);
    fatalNoes = new AtomicInteger(others - needed + 1);
  }

  /**
   * @param ended hears once whether enough others agreed to make a majority with this replica,
   *     whose own term it must then check. It must not block.
   */
  static void begin(Group group, PeerClient client, long term, Consumer<Boolean> ended) {
    List<PeerId> others = group.otherPeers();
    if (others.isEmpty()) {
      ended.accept(true);
      return;
    }
    Confirmation round = new Confirmation(term, others.size(), ended);
    ReplicaCall call =
        ReplicaCall.newBuilder()
            .setGroup(group.id())
            .setSender(group.self())
            .setPurpose(ReplicaCall.Purpose.CONFIRM)
            .setTerm(term)
            .build();
    for (PeerId peer : others) {
      try {
        client.invokeAsync(peer.getEndpoint(), call, null, round, TIMEOUT_MS);
      } catch (RemotingException e) {
        round.complete(null, e);
      }
    }
  }

  @Override
  public void complete(@Nullable Object answer, @Nullable Throwable error) {
    boolean yes = answer instanceof ReplicaMark mark && mark.getTerm() == term;
    if ((yes ? missingYeses : fatalNoes).decrementAndGet() == 0) {
      ended.accept(yes);
    }
  }

  @Override
  public Executor executor() {
    return MoreExecutors.directExecutor();
  }
}
