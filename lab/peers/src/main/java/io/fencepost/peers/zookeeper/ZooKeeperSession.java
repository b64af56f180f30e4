package io.fencepost.peers.zookeeper;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.CreateMode.PERSISTENT_SEQUENTIAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.fencepost.harness.workload.Workload;
import io.fencepost.peers.Part;
import io.fencepost.peers.Session;
import io.fencepost.peers.StoredRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Version;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;

/** A few pipelined connections to the leader, which carry more than one for each client would. */
final class ZooKeeperSession implements Session {
  private static final int CONNECTIONS = 4;
  private static final int SESSION_MILLIS = 40_000;
  private static final int NODES_READ_AT_ONCE = 200;
  private static final byte[] NOTHING = {};

  private final List<ZooKeeper> connections = new ArrayList<>();
  private final int databases;
  private final Tree tree;

  /** Only a hint, shared without a lock, which saves an entity's first write a round trip. */
  private final boolean[] wasWritten;

  ZooKeeperSession(HostAndPort leader, Workload workload) {
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.zookeeper", "error");
    this.databases = workload.databases().size();
    this.wasWritten = new boolean[workload.entities()];
    ZKClientConfig config = new ZKClientConfig();
    // The audit lists millions of children in one answer.
    config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(Integer.MAX_VALUE));
    try {
      for (int i = 0; i < CONNECTIONS; i++) {
        connections.add(new ZooKeeper(leader.toString(), SESSION_MILLIS, event -> {}, config));
      }
      this.tree = new Tree(any().create("/run", NOTHING, OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL));
      any().create(tree.records(), NOTHING, OPEN_ACL_UNSAFE, PERSISTENT);
      for (int database = 0; database < databases; database++) {
        any().create(tree.outbox(database), NOTHING, OPEN_ACL_UNSAFE, PERSISTENT);
      }
    } catch (IOException | KeeperException | InterruptedException e) {
      throw failure(e);
    }
  }

  @Override
  public String description() {
    return "ZooKeeper %s, three servers".formatted(Version.getVersion().split("-", -1)[0]);
  }

  /** Without a sync first: the leader is behind nobody for as long as it leads. */
  @Override
  public CompletableFuture<StoredRecord> read(int entity) {
    CompletableFuture<StoredRecord> record = new CompletableFuture<>();
    any()
        .getData(
            tree.record(entity),
            false,
            (code, path, context, data, stat) -> {
              switch (Code.get(code)) {
                case OK -> record.complete(StoredRecord.decode(data));
                case NONODE -> record.complete(StoredRecord.EMPTY);
                default ->
                    record.completeExceptionally(KeeperException.create(Code.get(code), path));
              }
            },
            null);
    return record;
  }

  @Override
  public CompletableFuture<Long> update(int entity, Change change) {
    boolean isNew = !wasWritten[entity];
    wasWritten[entity] = true;
    return new LockedUpdate(any(), tree, entity, change).start(isNew);
  }

  @Override
  public void forEachRecord(ObjIntConsumer<StoredRecord> visitor) {
    forEachChild(
        tree.records(),
        (name, data) -> visitor.accept(StoredRecord.decode(data), Integer.parseInt(name)));
  }

  @Override
  public void forEachOutboxEntry(Consumer<OutboxEntry> visitor) {
    for (int i = 0; i < databases; i++) {
      int database = i;
      forEachChild(
          tree.outbox(database),
          (name, data) -> {
            String[] entityAndToken = name.split("-", -1);
            visitor.accept(
                new OutboxEntry(
                    Integer.parseInt(entityAndToken[0]),
                    Long.parseLong(entityAndToken[1]),
                    new Part(database, data)));
          });
    }
  }

  @Override
  public void close() {
    try {
      for (ZooKeeper connection : connections) {
        connection.close();
      }
    } catch (InterruptedException e) {
      throw failure(e);
    }
  }

  private void forEachChild(String parent, BiConsumer<String, byte[]> visitor) {
    try {
      List<String> children = any().getChildren(parent, false);
      for (List<String> names : Lists.partition(children, NODES_READ_AT_ONCE)) {
        List<OpResult> results =
            any().multi(names.stream().map(name -> Op.getData(parent + "/" + name)).toList());
        for (int i = 0; i < names.size(); i++) {
          visitor.accept(names.get(i), ((OpResult.GetDataResult) results.get(i)).getData());
        }
      }
    } catch (KeeperException | InterruptedException e) {
      throw failure(e);
    }
  }

  private ZooKeeper any() {
    return connections.get(ThreadLocalRandom.current().nextInt(connections.size()));
  }

  private static IllegalStateException failure(Exception cause) {
    if (cause instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
    return new IllegalStateException("ZooKeeper: " + cause, cause);
  }
}
