package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Cancel;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Request.OperationCase;
import io.fencepost.protocol.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class InboxTest implements Caller {
  private static final Request LOCK = Request.newBuilder().setLock(Lock.newBuilder()).build();
  private static final Request COMMIT = Request.newBuilder().setCommit(Commit.newBuilder()).build();
  private static final Request CANCEL = Request.newBuilder().setCancel(Cancel.newBuilder()).build();

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<OperationCase> handled = new ArrayList<>();
  private final Inbox inbox =
      new Inbox(tasks::add, (call, waitedNanos) -> handled.add(call.request().getOperationCase()));

  @Test
  void aCommitPassesAFloodOfLocksAndACancelDoesNot() {
    for (int i = 0; i < 10_000; i++) {
      submit(LOCK);
    }
    tasks.remove().run();
    submit(CANCEL);
    submit(COMMIT);

    runTasks();

    assertThat(handled.indexOf(OperationCase.COMMIT)).isEqualTo(1 + Inbox.MOST_IN_A_BATCH);
    assertThat(handled).hasSize(10_002).endsWith(OperationCase.CANCEL);
  }

  @Test
  void newWorkOvertakesNothing() {
    submit(LOCK);
    submit(COMMIT);
    submit(LOCK);

    runTasks();

    assertThat(handled)
        .containsExactly(OperationCase.LOCK, OperationCase.COMMIT, OperationCase.LOCK);
  }

  private void submit(Request request) {
    inbox.submit(Call.of(request, this));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public void answer(Response response) {
    throw new AssertionError("The inbox has room, and refuses nothing.");
  }

  @Override
  public boolean isGone() {
    return false;
  }

  @Override
  public String name() {
    return "test";
  }
}
