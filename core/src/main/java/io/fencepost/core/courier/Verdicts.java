package io.fencepost.core.courier;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.Restored;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ParkedChain.Reason;
import java.util.List;

/**
 * Decides what a database's answers mean. An entry counts as confirmed only if the database holds
 * its token or a later one of the same chain, which by the rule on {@code previous} it can have
 * reached in no other way than through this entry. That holds only for a token that this shard can
 * have sent it.
 */
final class Verdicts {
  private final ApplyQueue queue;
  private final Chains chains;
  private final SentTokens sentTokens;
  private final RestoreDetector restoreDetector;
  private final DeliveryProgress deliveryProgress;
  private final Retries retries;

  Verdicts(
      ApplyQueue queue,
      Chains chains,
      SentTokens sentTokens,
      DeliveryProgress deliveryProgress,
      Retries retries,
      RestoreDetector restoreDetector) {
    this.sentTokens = sentTokens;
    this.restoreDetector = restoreDetector;
    this.queue = queue;
    this.chains = chains;
    this.deliveryProgress = deliveryProgress;
    this.retries = retries;
  }

  /** Returns how many entries were confirmed. */
  int judge(Batch batch, List<Answer> answers) {
    int confirmed = 0;
    boolean stopped = false;
    for (int i = 0; i < answers.size(); i++) {
      Batch.Item item = batch.items.get(i);
      // Whatever follows an unconfirmed entry in its chain is offered again, whatever its answer.
      stopped = stopped || !judge(item.chain(), item.entry(), answers.get(i));
      confirmed += stopped ? 0 : 1;
      stopped &= !batch.endsChain(i);
    }
    restoreDetector.endBatch();
    return confirmed;
  }

  private boolean judge(Chain chain, QueueEntry entry, Answer answer) {
    long held = answer.getToken();
    switch (answer.getVerdict()) {
      case APPLIED, STALE -> {
        if (held == entry.token() || held > entry.token() && follows(entry, chain, held)) {
          if (isTakenToken(chain, answer)) {
            // Asking twice would prove nothing, since this very offer explains the second answer.
            deliveryProgress.park(chain, entry, Reason.DATABASE_AHEAD, answer);
            restoreDetector.tokenWasTaken(entry, held);
            return false;
          }
          if (answer.getHoldsOther() && !queue.fates().mayBePassedOver(chain.entity, held)) {
            // It is not parked, since someone may merely have changed the row after its delivery.
            restoreDetector.rowHoldsOther(entry, held);
          }
          chains.confirm(chain, entry);
          deliveryProgress.confirmed(chain, entry, answer);
          return true;
        }
        doubt(chain, entry, Reason.DATABASE_AHEAD, answer);
      }
      case GAP -> {
        if (entry.previous() > chain.confirmed && queue.holds(chain.entity, entry.previous())) {
          // The predecessor is still in the queue. It has to go first.
          chain.behind = true;
        } else {
          boolean lacks = held < entry.previous();
          doubt(chain, entry, lacks ? Reason.DATABASE_BEHIND : Reason.DATABASE_AHEAD, answer);
        }
      }
      case REJECTED -> deliveryProgress.park(chain, entry, Reason.REJECTED, answer);
      case CONFLICT -> deliveryProgress.park(chain, entry, Reason.CONFLICT, answer);
      case ROW_CHANGED -> deliveryProgress.park(chain, entry, Reason.ROW_CHANGED, answer);
      case UNADOPTED -> deliveryProgress.park(chain, entry, Reason.UNADOPTED_ROW, answer);
      case UNDECIDED -> deliveryProgress.parkAsUndecided(chain, entry, answer);
      case FAILED -> retries.take(chain, entry, answer);
      default -> {
        if (answer.getMessage().isEmpty()) {
          chains.leftUnreached(chain);
        } else {
          chains.leftOpen(chain);
        }
      }
    }
    return false;
  }

  private boolean isTakenToken(Chain chain, Answer answer) {
    return answer.getVerdict() == Answer.Verdict.STALE
        && !answer.getTriedBefore()
        && !sentTokens.mayHaveSent(chain, answer.getToken());
  }

  private boolean follows(QueueEntry entry, Chain chain, long token) {
    return Restored.wentOnFrom(queue, entry.token(), token)
        || isOurs(chain, token)
        || queue.resumptions().goesOnFrom(entry, token);
  }

  /** A later entry of the chain cannot have been trimmed while this one is unconfirmed. */
  private boolean isOurs(Chain chain, long token) {
    if (token != chain.recognised && (chain.hasInHand(token) || queue.holds(chain.entity, token))) {
      chain.recognised = token;
    }
    return token == chain.recognised;
  }

  /** An answer that means one side went back in time. It has to be given twice. */
  private void doubt(Chain chain, QueueEntry entry, Reason reason, Answer answer) {
    if (chain.doubted == entry.token()) {
      deliveryProgress.park(chain, entry, reason, answer);
    } else {
      chain.doubted = entry.token();
    }
  }
}
