package io.fencepost.core.courier;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ConfirmedWrite;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a {@link Merger}'s updates from passing earlier ones that the database has confirmed and
 * then lost. Each batch names writes that its transactions must see. Once a shard has noticed the
 * loss, its alarm takes their place, and no batch goes. See journal/barrier.md.
 *
 * <p>It knows only of the loans that are out, since a new loan brings all of its shard's witnesses.
 */
final class Barrier {
  private final Set<ConfirmedWrite> required = new LinkedHashSet<>();
  private boolean isClosed;

  boolean isClosed() {
    return isClosed;
  }

  void heard(MergeReply reply) {
    required.addAll(reply.getConfirmedList());
    isClosed |= reply.getAwaitsRepair();
  }

  /** The writes of a batch, of which the first names what they follow. */
  List<Write> before(List<Write> writes) {
    List<Write> guarded = new ArrayList<>(writes);
    guarded.set(0, writes.get(0).toBuilder().addAllFollows(required).build());
    return guarded;
  }

  /**
   * A write that was applied in its turn has seen all that its batch follows, and a database that
   * goes back loses it before those. One that was there already proves nothing about them.
   *
   * @param answers each says that the database has its write
   */
  void passed(List<Write> guarded, List<Answer> answers) {
    boolean hasRepeat = false;
    for (int i = answers.size() - 1; i >= 0; i--) {
      if (answers.get(i).getBesideOrder()) {
        continue;
      }
      if (answers.get(i).getVerdict() == Answer.Verdict.APPLIED) {
        guarded.get(0).getFollowsList().forEach(required::remove);
        require(guarded.get(i));
        return;
      }
      if (!hasRepeat) {
        hasRepeat = true;
        require(guarded.get(i));
      }
    }
  }

  /** All loans end. */
  void forget() {
    required.clear();
    isClosed = false;
  }

  private void require(Write write) {
    required.add(
        ConfirmedWrite.newBuilder()
            .setEntity(write.getEntity())
            .setToken(write.getToken())
            .build());
  }
}
