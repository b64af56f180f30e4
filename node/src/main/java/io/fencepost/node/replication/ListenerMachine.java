package io.fencepost.node.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.health.Activity;
import io.fencepost.node.log.LogListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Passes what JRaft commits on to the listener, on JRaft's replay thread. Every error has the
 * replicas open anew, or halts the process: JRaft would leave a dead replica in a live node.
 */
final class ListenerMachine extends StateMachineAdapter {
  private enum Phase {
    STARTING,
    RUNNING,
    CLOSING
  }

  private final LogListener listener;
  private final Leadership leadership;
  private final Quorums quorums;
  private final ReplicaFolder folder;
  private final ReplicaStorage storage;
  private final Activity replaying = new Activity();
  private volatile Phase phase = Phase.STARTING;
  private volatile @Nullable DamagedDataException damageAtStart;
  private volatile boolean loading;
  private volatile long passedIndex;
  private volatile SnapshotMeta lastSaved = SnapshotMeta.getDefaultInstance();
  private volatile boolean hasFirstSnapshot;

  ListenerMachine(
      LogListener listener,
      Leadership leadership,
      Quorums quorums,
      ReplicaFolder folder,
      ReplicaStorage storage) {
    this.listener = listener;
    this.leadership = leadership;
    this.quorums = quorums;
    this.folder = folder;
    this.storage = storage;
  }

  /** Before the start: the snapshot in the folder was just made from the listener's state. */
  void skipFirstSnapshot() {
    hasFirstSnapshot = true;
  }

  void started() {
    phase = Phase.RUNNING;
  }

  void closing() {
    phase = Phase.CLOSING;
  }

  @Nullable DamagedDataException damageAtStart() {
    return damageAtStart;
  }

  Activity replaying() {
    return replaying;
  }

  boolean isLoading() {
    return loading;
  }

  boolean hasRoomForLog() {
    return listener.hasRoomForLog();
  }

  boolean isReadyToLead() {
    return listener.isReadyToLead();
  }

  long passedIndex() {
    return passedIndex;
  }

  /** The latest snapshot that the listener was asked for. */
  SnapshotMeta lastSaved() {
    return lastSaved;
  }

  @Override
  public void onApply(Iterator entries) {
    try {
      for (; entries.hasNext(); entries.next()) {
        replaying.begin();
        ByteBuffer entry = entries.getData();
        passedIndex = entries.getIndex();
        listener.roomForEntry().join();
        // The replicators read the same buffer, so the listener gets a position of its own.
        listener.committed(
            entries.getIndex(), entry == null ? ByteBuffer.allocate(0) : entry.slice());
      }
    } catch (RuntimeException | Error e) {
      fail("Could not replay entry " + entries.getIndex(), e);
      // JRaft then ends the replica in good order, which it would not after an exception.
      entries.setErrorAndRollback(1, new Status(RaftError.ESTATEMACHINE, "Replay failed."));
    } finally {
      replaying.end();
    }
  }

  @Override
  public void onLeaderStart(long term) {
    runOrFail(
        () -> {
          if (quorums.beginTerm(term)) {
            leadership.elected(term);
          }
        });
  }

  @Override
  public void onLeaderStop(Status status) {
    runOrFail(leadership::deposed);
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    lastSaved = writer.getCurrentMeta();
    try {
      listener
          .saveSnapshot(Path.of(writer.getPath()))
          .whenComplete((saved, error) -> finishSaving(writer, done, error));
    } catch (RuntimeException | Error e) {
      finishSaving(writer, done, e);
    }
  }

  private void finishSaving(
      SnapshotWriter writer, Closure done, @Nullable Throwable listenerError) {
    Throwable error = listenerError;
    if (error == null) {
      try {
        CheckedSnapshots.addFiles(writer, writer.getCurrentMeta());
        done.run(Status.OK());
        return;
      } catch (IOException | RuntimeException e) {
        error = e;
      }
    }
    if (!(error instanceof CancellationException)) {
      fail("Could not save a snapshot", error);
    }
    done.run(new Status(RaftError.ECANCELED, "The snapshot was called off."));
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    loading = true;
    try {
      if (phase == Phase.STARTING) {
        loadOwn(reader);
      } else {
        loadReceived(reader);
      }
      return true;
    } catch (IOException | RuntimeException | Error e) {
      if (phase == Phase.STARTING && e instanceof DamagedDataException damage) {
        damageAtStart = damage;
      } else {
        fail("Could not load a snapshot", e);
      }
      return false;
    } finally {
      loading = false;
    }
  }

  private void loadOwn(SnapshotReader reader) {
    if (!storage.isWhole()) {
      throw new DamagedDataException("the snapshot, the log and the vote do not fit together");
    }
    if (!hasFirstSnapshot) {
      load(reader);
    }
  }

  /** JRaft never closes this reader, and so would never delete the snapshot. */
  private void loadReceived(SnapshotReader reader) throws IOException {
    try (reader) {
      // Before this replica acknowledges anything: damage that came with the copy would later make
      // both it and the leader give up their logs, and the third may not have all that they had.
      listener.checkSnapshot(Path.of(reader.getPath()));
      storage.snapshotStored(reader.load());
      load(reader);
    }
  }

  private void load(SnapshotReader reader) {
    try {
      listener.loadSnapshot(Path.of(reader.getPath())).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void onError(RaftException error) {
    if (damageAtStart != null) {
      return;
    }
    String message = String.valueOf(error.getStatus().getErrorMsg());
    // The log reports its own damage. JRaft also calls an entry corrupted that was cut off just as
    // it was read, so its word only makes the replica open anew, with all the checks of a start.
    String what = "Replication failed (" + message + ")";
    if (error.getStatus().getRaftError() == RaftError.EIO) {
      fail(what, new IOException(message));
    } else {
      fail(what, error);
    }
  }

  void runOrFail(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      fail("Replication failed", e);
    }
  }

  private void fail(String what, Throwable cause) {
    if (phase != Phase.CLOSING) {
      folder.fail(what, cause);
    }
  }
}
