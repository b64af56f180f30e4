package io.fencepost.client;

import java.util.ArrayList;
import java.util.List;

/**
 * Callers that wrote nothing, and were shown a record that may be older than their calls. No commit
 * will be fenced on their behalf, so one read, sent after they all began, decides: if it returns
 * that very record they get their answers, and otherwise they run again.
 *
 * <p>It does not matter where the record came from, or whether its lock is still held.
 */
final class Recheck implements UpdateOperation.Stage {
  private final LocalWaiters lines;
  private final EntityRecord shown;
  private final List<Answer> answers;
  private final RetryingRequest read;

  Recheck(ShardRouter router, LocalWaiters lines, EntityRecord shown, List<Answer> answers) {
    this.lines = lines;
    this.shown = shown;
    this.answers = new ArrayList<>(answers);
    UpdateOperation first = answers.get(0).caller();
    // Not new work: held back, it would only give the next holder time to change the record.
    read = ReadOperation.call(router, first.entity, first.options, this::read, any -> again());
  }

  void start() {
    answers.forEach(answer -> answer.caller().setStage(this));
    read.dispatch();
  }

  @Override
  public FencepostException withdraw(UpdateOperation caller) {
    answers.removeIf(answer -> answer.caller().equals(caller));
    return answers.isEmpty() ? read.abandon() : read.outcomeSoFar();
  }

  private void read(EntityRecord latest) {
    if (latest.isSameAs(shown)) {
      answers.forEach(Answer::report);
    } else {
      again();
    }
  }

  /** Their next grant answers a Lock that left after they began, so they never come here twice. */
  private void again() {
    lines.rejoin(answers.stream().map(Answer::caller).toList());
  }
}
