package io.fencepost.client;

import java.util.List;

/** A caller that needs a part which its grant did not know. It waits without the lock. */
final class Postponement implements UpdateOperation.Stage {
  private final Timers.Timer end;

  private Postponement(Timers.Timer end) {
    this.end = end;
  }

  static void begin(ShardRouter router, LocalWaiters lines, UpdateOperation caller) {
    Timers.Timer end = router.timers().create(() -> lines.rejoin(List.of(caller)));
    caller.setStage(new Postponement(end));
    end.setAfter(caller.nextPauseNanos());
  }

  @Override
  public FencepostException withdraw(UpdateOperation caller) {
    end.cancel();
    return Turn.unfinished();
  }
}
