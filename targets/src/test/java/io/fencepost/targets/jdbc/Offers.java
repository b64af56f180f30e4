package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.FAILED;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** For rivals, whose answers must not depend on the speed of the machine or of its disk. */
public final class Offers {
  private static final String LOCKED = "lock timeout|Lock wait timeout";
  private static final String LATE = "The database did not answer within";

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

  /** For a call that may be repeated. It is, after a rival's lock or a slow answer. */
  public static <T> CompletableFuture<T> insist(Supplier<CompletableFuture<T>> call) {
    return call.get()
        .exceptionallyCompose(
            failure -> {
              assertThat(failure).rootCause().hasMessageFindingMatch(LOCKED + "|" + LATE);
              return insist(call);
            });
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
