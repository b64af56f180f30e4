package io.fencepost.node.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.ReplicatorGroupImpl;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.SnapshotExecutor;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.reflect.Reflection;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What is needed of JRaft's private fields. Its version is pinned. */
final class EngineFields {
  private static final Field ELECTION_TIMER = field("electionTimer");
  private static final Field VOTE_TIMER = field("voteTimer");
  private static final Field CONFIGURATION = field("conf");
  private static final Field LOG = field("logManager");
  private static final Field SNAPSHOTS = field("snapshotExecutor");
  private static final Field REPLICATORS = field("replicatorGroup");
  private static final Field REPLICATOR_OPTIONS = field(ReplicatorGroupImpl.class, "commonOptions");

  private static final Field LEADER_HEARD_MS = field("lastLeaderTimestamp");
  private static final Method ELECTION_TIMEOUT = method("handleElectionTimeout");

  private EngineFields() {}

  /**
   * JRaft gives a replica that starts as a learner no election timer, not even once it votes. It
   * may then hold the only log that can win. A timer does a learner no harm.
   */
  static void startElectionTimerIfLearner(NodeImpl node) {
    if (node.getCurrentConf().getLearners().contains(node.getServerId())) {
      ((RepeatedTimer) read(ELECTION_TIMER, node)).start();
    }
  }

  /**
   * JRaft refuses to make a learner a voter, and removing it first would break rule learner_first.
   * So it does not see the learners while it takes the request. What it then writes to the log is
   * the usual joint configuration. Call it under the replica's lock.
   */
  static void promoteLearner(NodeImpl node, Configuration next, Closure done) {
    ConfigurationEntry present = (ConfigurationEntry) read(CONFIGURATION, node);
    Configuration voters = new Configuration(present.getConf().listPeers());
    write(
        CONFIGURATION, node, new ConfigurationEntry(present.getId(), voters, present.getOldConf()));
    try {
      // It writes nothing yet: it first waits for a word from the new voter, and for this lock.
      node.changePeers(next, done);
    } finally {
      write(CONFIGURATION, node, present);
    }
  }

  /** {@link Configurations} will not do: an entry may be replayed before it reaches this disk. */
  static ConfigurationEntry configurationAt(NodeImpl node, long index) {
    return ((LogManager) read(LOG, node)).getConfiguration(index);
  }

  /** For all the followers that it leads from now on. */
  static void sendEntriesThrough(EntryReads reads, NodeImpl node) {
    ReplicatorOptions options =
        (ReplicatorOptions) read(REPLICATOR_OPTIONS, read(REPLICATORS, node));
    options.setLogManager(reads.watch(options.getLogManager()));
  }

  /**
   * After one late heartbeat JRaft takes the same leader for a new one, and calls off the copy of
   * its snapshot. From now on only a new term does.
   */
  static void keepCopiesWithinTerm(NodeImpl node) {
    SnapshotExecutor snapshots = (SnapshotExecutor) read(SNAPSHOTS, node);
    AtomicLong lastTerm = new AtomicLong(-1);
    InvocationHandler filter =
        (proxy, method, arguments) ->
            method.getName().equals("interruptDownloadingSnapshots")
                    && arguments[0] instanceof Long term
                    && lastTerm.getAndSet(term) == term
                ? null
                : forward(snapshots, method, arguments);
    write(SNAPSHOTS, node, Reflection.newProxy(SnapshotExecutor.class, filter));
  }

  /** For a proxy. */
  static @Nullable Object forward(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException thrown) {
      throw thrown.getCause();
    }
  }

  /** Whether JRaft can tell the term of that entry. */
  static boolean holds(NodeImpl node, long index) {
    return termAt(node, index) != 0;
  }

  /** 0 if it cannot tell. */
  static long termAt(NodeImpl node, long index) {
    return ((LogManager) read(LOG, node)).getTerm(index);
  }

  /** As if the leader had been silent for a whole timeout. Its next message undoes this. */
  static void giveUpOnLeader(NodeImpl node) {
    try {
      LEADER_HEARD_MS.setLong(node, Utils.monotonicMs() - Engine.ELECTION_TIMEOUT_MS);
    } catch (IllegalAccessException e) {
      throw otherVersion(e);
    }
  }

  /** For the present candidacy, and all later ones. */
  static void waitForVotes(NodeImpl node, int timeoutMs) {
    ((RepeatedTimer) read(VOTE_TIMER, node)).reset(timeoutMs);
  }

  /** What the election timer does: a follower without a leader asks for pre-votes. */
  static void fireElectionTimer(NodeImpl node) {
    try {
      ELECTION_TIMEOUT.invoke(node);
    } catch (InvocationTargetException e) {
      throw new IllegalStateException("Could not begin an election", e);
    } catch (IllegalAccessException e) {
      throw otherVersion(e);
    }
  }

  private static Method method(String name) {
    try {
      Method method = NodeImpl.class.getDeclaredMethod(name);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw otherVersion(e);
    }
  }

  private static Field field(String name) {
    return field(NodeImpl.class, name);
  }

  private static Field field(Class<?> owner, String name) {
    try {
      Field field = owner.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw otherVersion(e);
    }
  }

  private static Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw otherVersion(e);
    }
  }

  private static void write(Field field, NodeImpl node, Object value) {
    try {
      field.set(node, value);
    } catch (IllegalAccessException e) {
      throw otherVersion(e);
    }
  }

  private static LinkageError otherVersion(ReflectiveOperationException cause) {
    return new LinkageError("This is not the version of JRaft that Fencepost is built for.", cause);
  }
}
