package io.fencepost.targets.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A fence forgets a give-up with the entity's next part, but a backup may still have that update in
 * its queue. So each give-up leaves a trace among the {@link KeySlots}.
 */
final class GiveUpTraces {
  /** They are few, and a backup may be old. */
  private static final int HOURS = 5 * 366 * 24;

  private GiveUpTraces() {}

  static KeyTrace of(Write write) {
    long hash =
        Hashing.sha256()
            .newHasher()
            .putLong(write.getToken())
            .putString(write.getEntity(), UTF_8)
            .hash()
            .asLong();
    return KeyTrace.newBuilder().setHash(hash).setHours(HOURS).build();
  }

  /** Amends the answers to repeats whose tokens came without their data. */
  static void explain(
      Connection connection, KeySlots traces, List<Write> writes, List<Answer> answers)
      throws SQLException {
    List<Integer> repeats =
        IntStream.range(0, writes.size())
            .filter(i -> answers.get(i).getVerdict() == Answer.Verdict.STALE)
            .filter(i -> writes.get(i).getMayBeRepeat())
            .boxed()
            .toList();
    KeySlots.Held givenUp =
        traces.hold(connection, repeats.stream().map(i -> of(writes.get(i))).toList());
    for (int i = 0; i < repeats.size(); i++) {
      int place = repeats.get(i);
      if (givenUp.noted().get(i)) {
        long before = writes.get(place).getPrevious();
        answers.set(place, answers.get(place).toBuilder().setDataToken(before).build());
      } else if (givenUp.isComplete() && followsAGiveUp(writes.get(place), answers.get(place))) {
        answers.set(place, answers.get(place).toBuilder().clearDataToken().build());
      }
    }
  }

  /** The fence's data token stays behind until the next part, and says nothing of such events. */
  private static boolean followsAGiveUp(Write write, Answer answer) {
    return write.getKind() == Write.Kind.TOKEN_ONLY && answer.getDataToken() < write.getPrevious();
  }
}
