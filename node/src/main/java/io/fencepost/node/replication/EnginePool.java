package io.fencepost.node.replication;

import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * JRaft's pool for odd jobs, except that the thread which takes proposals does its own. Those are
 * to send the new entries to each follower that waits for some, or to report a refusal.
 *
 * <p>That thread holds the replica's lock and then takes a stream's, in the order that JRaft uses
 * itself. A job of such a job goes to the pool: a stream that asks to be woken expects to have
 * finished asking first.
 */
final class EnginePool extends ThreadPoolExecutor {
  /** Should JRaft rename it, all jobs go to the pool again, which is only slower. */
  private static final String PROPOSING_THREAD = "JRaft-NodeImpl-Disruptor-";

  private static final int MOST_THREADS = 128;
  private static final EnginePool INSTANCE = new EnginePool();
  private static final Set<String> GROUPS = ConcurrentHashMap.newKeySet();
  private static final ThreadLocal<Boolean> RUNS_OWN_JOBS =
      ThreadLocal.withInitial(() -> Thread.currentThread().getName().startsWith(PROPOSING_THREAD));

  private EnginePool() {
    super(
        1,
        MOST_THREADS,
        60,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        new NamedThreadFactory("replication-job-", true));
  }

  /** JRaft keeps it for the life of the process, and refuses to be told twice. */
  static void serve(Group group) {
    if (GROUPS.add(group.id())) {
      ThreadPoolsFactory.registerThreadPool(group.id(), INSTANCE);
    }
  }

  @Override
  public void execute(Runnable job) {
    if (!RUNS_OWN_JOBS.get()) {
      super.execute(job);
      return;
    }
    RUNS_OWN_JOBS.set(false);
    try {
      job.run();
    } finally {
      RUNS_OWN_JOBS.set(true);
    }
  }
}
