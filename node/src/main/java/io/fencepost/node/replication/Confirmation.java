package io.fencepost.node.replication;

import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.common.util.concurrent.MoreExecutors;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One round that asks the other replicas for the term on their disks. A later leader needs the
 * votes of a majority, and each voter stores the later term first. So if a majority still has this
 * term, nobody had been elected after this leader when the round began.
 *
 * <p>It takes none of JRaft's locks on either side, and travels apart from entries.
 */
final class Confirmation {
  /** A late answer proves as much as a prompt one. */
  private static final int TIMEOUT_MS = Engine.STEP_DOWN_MS;

  private final List<List<String>> sets;
  private final Consumer<Boolean> ended;
  private final Map<String, Boolean> answers = new HashMap<>();
  private boolean over;

  private Confirmation(List<List<String>> sets, Consumer<Boolean> ended) {
    this.sets = sets;
    this.ended = ended;
  }

  /**
   * @param ended hears once whether enough others agreed to make, with this replica, a majority of
   *     each set. It must then check the replica's own term, and must not block.
   */
  static void begin(
      Group group, Quorums.Sets voters, PeerClient client, long term, Consumer<Boolean> ended) {
    Confirmation round = new Confirmation(voters.each(), ended);
    ReplicaCall call =
        ReplicaCall.newBuilder()
            .setGroup(group.id())
            .setSender(group.self())
            .setPurpose(ReplicaCall.Purpose.CONFIRM)
            .setTerm(term)
            .build();
    round.count(group.self(), true);
    voters.others().forEach((voter, address) -> round.ask(client, voter, address, call));
  }

  private void ask(PeerClient client, String voter, Endpoint address, ReplicaCall call) {
    InvokeCallback callback =
        new InvokeCallback() {
          @Override
          public void complete(@Nullable Object answer, @Nullable Throwable error) {
            count(voter, answer instanceof ReplicaMark mark && mark.getTerm() == call.getTerm());
          }

          @Override
          public Executor executor() {
            return MoreExecutors.directExecutor();
          }
        };
    try {
      client.invokeAsync(
          address,
          call.toBuilder().setRecipient(voter).build(),
          null,
          callback,
          TIMEOUT_MS + Engine.stallPatienceMs());
    } catch (RemotingException e) {
      count(voter, false);
    }
  }

  private void count(String voter, boolean yes) {
    if (decides(voter, yes)) {
      ended.accept(yes);
    }
  }

  private synchronized boolean decides(String voter, boolean yes) {
    answers.put(voter, yes);
    boolean decisive = !over && (yes ? eachSetHasMajority(false) : !eachSetHasMajority(true));
    over |= decisive;
    return decisive;
  }

  private boolean eachSetHasMajority(boolean silenceIsYes) {
    for (List<String> set : sets) {
      int yeses = 0;
      for (String voter : set) {
        yeses += answers.getOrDefault(voter, silenceIsYes) ? 1 : 0;
      }
      if (yeses <= set.size() / 2) {
        return false;
      }
    }
    return true;
  }
}
