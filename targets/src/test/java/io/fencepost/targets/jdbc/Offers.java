package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.FAILED;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * For rivals and large calls, whose answers must not depend on the speed of the machine or of its
 * disk.
 */
public final class Offers {
  private static final String LOCKED = "lock timeout|Lock wait timeout";
  private static final String LATE = "The database did not answer within";

  /** MariaDB hangs up on a client that takes two seconds over a long answer. */
  private static final String UNREAD = "Error while streaming resultSet data";

  private static final Pattern SLOW = Pattern.compile(String.join("|", LOCKED, LATE, UNREAD));

  private static final Set<Answer.Verdict> OPEN =
      Set.of(VERDICT_UNSPECIFIED, FAILED, Answer.Verdict.CONFLICT);

  private final Set<Write> cutShort = ConcurrentHashMap.newKeySet();

  /** The writes that were open when a call ran out of time. It may have committed them. */
  public Set<Write> cutShort() {
    return cutShort;
  }

  /** Those who make the tables take turns, and one may give up on a rival whose sync is slow. */
  public static CompletableFuture<List<Answer>> touch(Target target) {
    return insist(() -> target.apply(List.of()));
  }

  /** For one of several nodes that begin together. */
  public static CompletableFuture<List<Answer>> deliverFirst(Target target, Write write) {
    return touch(target).thenCompose(none -> new Offers().deliver(target, List.of(write)));
  }

  /** For a call that may be repeated. It is, after a rival's lock or a slow exchange. */
  public static <T> CompletableFuture<T> insist(Supplier<CompletableFuture<T>> call) {
    return call.get()
        .exceptionallyCompose(
            failure ->
                SLOW.matcher(Throwables.getRootCause(failure).toString()).find()
                    ? insist(call)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * One call, unless that has had its time and so answers only in part. The rest is then offered
   * too. A failure, a wait and a call that gets nowhere are left as they are.
   */
  public static List<Answer> whole(Target target, List<Write> batch) {
    Stopwatch call = Stopwatch.createStarted();
    List<Answer> answers = new ArrayList<>(target.apply(batch).join());
    List<Integer> untried =
        IntStream.range(0, answers.size())
            .filter(it -> isUntried(answers.get(it)))
            .boxed()
            .toList();
    if (call.elapsed().toSeconds() >= DatabaseCalls.DEADLINE_SECONDS / 2
        && !untried.isEmpty()
        && untried.size() < answers.size()
        && answers.stream().allMatch(it -> isUntried(it) || !OPEN.contains(it.getVerdict()))) {
      Iterator<Answer> rest = whole(target, untried.stream().map(batch::get).toList()).iterator();
      untried.forEach(place -> answers.set(place, rest.next()));
    }
    return answers;
  }

  private static boolean isUntried(Answer answer) {
    return answer.equals(Answer.getDefaultInstance());
  }

  /** As a courier does, it offers again what met a rival's locks, or what a slow call left open. */
  public CompletableFuture<List<Answer>> deliver(Target target, List<Write> batch) {
    return target
        .apply(batch)
        .exceptionally(
            failure -> {
              assertThat(failure).rootCause().hasMessageStartingWith(LATE);
              return nCopies(batch.size(), Answer.newBuilder().setMessage(LATE).build());
            })
        .thenCompose(answers -> settle(target, batch, answers));
  }

  /** Offers again what those answers have left open. */
  public CompletableFuture<List<Answer>> settle(
      Target target, List<Write> batch, List<Answer> answers) {
    List<Integer> open = new ArrayList<>();
    for (int i = 0; i < batch.size(); i++) {
      Answer answer = answers.get(i);
      if (answer.getVerdict() == FAILED) {
        assertThat(answer.getMessage()).containsPattern(LOCKED);
      }
      if (answer.getMessage().startsWith(LATE)) {
        cutShort.add(batch.get(i));
      }
      if (answer.getVerdict() == FAILED || answer.getVerdict() == VERDICT_UNSPECIFIED) {
        open.add(i);
      }
    }
    if (open.isEmpty()) {
      return CompletableFuture.completedFuture(answers);
    }
    return deliver(target, open.stream().map(batch::get).toList())
        .thenApply(
            rest -> {
              List<Answer> all = new ArrayList<>(answers);
              for (int i = 0; i < open.size(); i++) {
                all.set(open.get(i), rest.get(i));
              }
              return all;
            });
  }
}
