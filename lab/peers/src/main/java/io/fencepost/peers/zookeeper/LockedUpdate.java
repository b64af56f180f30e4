package io.fencepost.peers.zookeeper;

import static org.apache.zookeeper.CreateMode.EPHEMERAL_SEQUENTIAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import io.fencepost.peers.Part;
import io.fencepost.peers.Session.Change;
import io.fencepost.peers.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The lock recipe in two round trips, if nobody is ahead: the lock's node is created with the read
 * pipelined behind it, and one multi writes and lets go. A waiter watches only its predecessor, and
 * lists the queue only if that one left without saving. Callbacks come on the session's one thread.
 */
final class LockedUpdate {
  private static final byte[] NOTHING = {};
  private static final int ANY_VERSION = -1;

  private final ZooKeeper zookeeper;
  private final Tree tree;
  private final int entity;
  private final Change change;
  private final CompletableFuture<Long> saved = new CompletableFuture<>();
  private long token;

  LockedUpdate(ZooKeeper zookeeper, Tree tree, int entity, Change change) {
    this.zookeeper = zookeeper;
    this.tree = tree;
    this.entity = entity;
    this.change = change;
  }

  /** A wrong guess of {@code isNew} costs a round trip. */
  CompletableFuture<Long> start(boolean isNew) {
    enqueue(isNew);
    return saved;
  }

  private void enqueue(boolean isNew) {
    String path = tree.record(entity);
    Op lock = Op.create(path + "/", NOTHING, OPEN_ACL_UNSAFE, EPHEMERAL_SEQUENTIAL);
    zookeeper.multi(
        isNew
            ? List.of(Op.create(path, NOTHING, OPEN_ACL_UNSAFE, PERSISTENT), lock)
            : List.of(lock),
        (code, unusedPath, context, results) -> {
          if (code == Code.NODEEXISTS.intValue() || code == Code.NONODE.intValue()) {
            enqueue(!isNew);
          } else if (succeeded(code)) {
            token = Tree.token(((OpResult.CreateResult) results.get(results.size() - 1)).getPath());
          }
        },
        null);
    // A session's requests run in order, so this read comes after the lock's node, if that was
    // made.
    zookeeper.getData(
        path,
        false,
        (code, unusedPath, context, data, stat) -> {
          if (token != 0 && succeeded(code)) {
            proceed(StoredRecord.decode(data), stat, token - 1, () -> awaitRelease(token - 1));
          }
        },
        null);
  }

  /** A predecessor that saved held the lock, so nobody else is ahead. */
  private void proceed(StoredRecord record, Stat stat, long predecessor, Runnable otherwise) {
    if (record.version() == predecessor || stat.getNumChildren() == 1) {
      commit(record);
    } else {
      otherwise.run();
    }
  }

  private void awaitRelease(long predecessor) {
    Runnable released =
        () -> read((record, stat) -> proceed(record, stat, predecessor, this::findPredecessor));
    Watcher watcher =
        event -> {
          if (event.getType() == Watcher.Event.EventType.NodeDeleted) {
            released.run();
          }
        };
    zookeeper.getData(
        tree.lock(entity, predecessor),
        watcher,
        (code, path, context, data, stat) -> {
          if (code == Code.NONODE.intValue()) {
            released.run();
          } else {
            succeeded(code);
          }
        },
        null);
  }

  private void findPredecessor() {
    zookeeper.getChildren(
        tree.record(entity),
        false,
        (code, path, context, queue) -> {
          if (succeeded(code)) {
            queue.stream()
                .mapToLong(Tree::token)
                .filter(other -> other < token)
                .max()
                .ifPresentOrElse(this::awaitRelease, () -> read((record, stat) -> commit(record)));
          }
        },
        null);
  }

  private void read(BiConsumer<StoredRecord, Stat> then) {
    zookeeper.getData(
        tree.record(entity),
        false,
        (code, path, context, data, stat) -> {
          if (succeeded(code)) {
            then.accept(StoredRecord.decode(data), stat);
          }
        },
        null);
  }

  private void commit(StoredRecord record) {
    var unused = change.of(record).thenAccept(parts -> write(record, parts));
  }

  private void write(StoredRecord record, List<Part> parts) {
    List<Op> steps = new ArrayList<>();
    // The fence: if the lock's node is gone, none of the multi happens.
    steps.add(Op.delete(tree.lock(entity, token), ANY_VERSION));
    steps.add(Op.setData(tree.record(entity), record.with(token, parts).encode(), ANY_VERSION));
    for (Part part : parts) {
      String entry = tree.outboxEntry(part.database(), entity, token);
      steps.add(Op.create(entry, part.bytes(), OPEN_ACL_UNSAFE, PERSISTENT));
    }
    zookeeper.multi(
        steps,
        (code, path, context, results) -> {
          if (succeeded(code)) {
            saved.complete(token);
          }
        },
        null);
  }

  private boolean succeeded(int code) {
    if (code != Code.OK.intValue()) {
      saved.completeExceptionally(KeeperException.create(Code.get(code), tree.record(entity)));
    }
    return !saved.isDone();
  }
}
