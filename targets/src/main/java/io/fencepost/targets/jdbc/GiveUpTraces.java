package io.fencepost.targets.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A fence forgets a give-up with the entity's next part, but a backup may still have that update in
 * its queue. So each give-up leaves a trace among the {@link KeySlots}.
 *
 * <p>Format 8 also left traces of the updates that a repair passed over, whatever had arrived of
 * them: one for each aligned block of tokens whose size is a power of two. Those only raise doubt.
 */
public final class GiveUpTraces {
  /** They are few, and a backup may be old. */
  private static final int HOURS = 5 * 366 * 24;

  private GiveUpTraces() {}

  /** Those that the write leaves if it is applied. */
  static Stream<KeyTrace> leftBy(Write write) {
    return FenceRule.givesUp(write) ? Stream.of(of(write)) : Stream.of();
  }

  private static KeyTrace of(Write write) {
    return trace(write, write.getToken());
  }

  /** It spares all other entities the search for blocks. No update has the token 0. */
  static KeyTrace ofAnyRun(Write write) {
    return trace(write, 0);
  }

  /** Each block has a number of its own, which no token has. */
  static KeyTrace ofBlock(Write write, long token, long size) {
    return trace(write, -(2 * (token & -size) + size));
  }

  private static KeyTrace trace(Write write, long number) {
    long hash =
        Hashing.sha256()
            .newHasher()
            .putLong(number)
            .putString(write.getEntity(), UTF_8)
            .hash()
            .asLong();
    return KeyTrace.newBuilder().setHash(hash).setHours(HOURS).build();
  }

  private static boolean isInABlock(Connection connection, KeySlots traces, Write write)
      throws SQLException {
    List<KeyTrace> blocks =
        LongStream.iterate(1, size -> size <= write.getToken(), size -> 2 * size)
            .mapToObj(size -> ofBlock(write, write.getToken(), size))
            .toList();
    return traces.hold(connection, blocks).noted().contains(true);
  }

  /** The places of the writes that another may have offered, and whose tokens the fence has. */
  public static List<Integer> repeatsAmong(List<Write> writes, List<Answer> answers) {
    return IntStream.range(0, writes.size())
        .filter(i -> answers.get(i).getVerdict() == Answer.Verdict.STALE)
        .filter(i -> writes.get(i).getMayBeRepeat())
        .boxed()
        .toList();
  }

  /** Amends the answers to repeats whose tokens came without their data. */
  public static void explain(
      Connection connection, KeySlots traces, List<Write> writes, List<Answer> answers)
      throws SQLException {
    List<Integer> repeats = repeatsAmong(writes, answers);
    KeySlots.Held givenUp =
        traces.hold(
            connection,
            repeats.stream()
                .map(writes::get)
                .flatMap(it -> Stream.of(of(it), ofAnyRun(it)))
                .toList());
    for (int i = 0; i < repeats.size(); i++) {
      int place = repeats.get(i);
      boolean hasBlocks = givenUp.noted().get(2 * i + 1);
      if (givenUp.noted().get(2 * i)
          || (hasBlocks && isInABlock(connection, traces, writes.get(place)))) {
        Answer.Builder answer = answers.get(place).toBuilder().setMayHaveArrived(hasBlocks);
        answers.set(place, answer.setDataToken(writes.get(place).getPrevious()).build());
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
