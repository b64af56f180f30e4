package io.fencepost.node.shard;

import com.google.common.io.MoreFiles;
import io.fencepost.core.Call;
import io.fencepost.core.Caller;
import io.fencepost.core.Failures;
import io.fencepost.core.RequestCheck;
import io.fencepost.core.Settings;
import io.fencepost.node.replication.Replication;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.OverrideGuardRequest;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.ReshapeRequest;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The replicas that this node holds: all that its API needs of them. Any thread may call it. */
public final class Shards implements AutoCloseable {
  /** A backlog takes up to half as much again on disk, and the records need room as well. */
  private static final double DISK_SHARE_FOR_BACKLOGS = 0.4;

  private volatile Charter charter;
  private final Surroundings surroundings;
  private final Replication replication;
  private final Map<Integer, Replica> replicas = new TreeMap<>();

  /** Tells a caller who is turned away where the leader is. */
  private record Redirected(Caller caller, Replica replica) implements Caller {
    @Override
    public void answer(Response response) {
      Optional<ShardLeader> leader =
          response.getFailure().getCode() == Code.NOT_LEADER ? replica.leader() : Optional.empty();
      if (leader.isPresent()) {
        Failure.Builder failure = response.getFailure().toBuilder().setLeader(leader.get());
        caller.answer(response.toBuilder().setFailure(failure).build());
      } else {
        caller.answer(response);
      }
    }

    @Override
    public boolean isGone() {
      return caller.isGone();
    }

    @Override
    public String name() {
      return caller.name();
    }
  }

  private Shards(Charter charter, Surroundings surroundings, Replication replication) {
    this.charter = charter;
    this.surroundings = surroundings;
    this.replication = replication;
  }

  /**
   * @param founding true only when {@code fencepost init} has just made this node a member
   * @param onServing told, on a shard's thread, whenever this node begins to serve a shard
   */
  public static Shards open(
      Charter charter,
      Member self,
      String listenHost,
      Path data,
      boolean founding,
      Settings settings,
      Consumer<ShardLeader> onServing) {
    List<ShardLayout> held =
        charter.getShardsList().stream()
            .filter(shard -> shard.getReplicasList().contains(self.getName()))
            .toList();
    try {
      long budgetBytes = (long) (roomIn(data) * DISK_SHARE_FOR_BACKLOGS / Math.max(1, held.size()));
      Surroundings node = new Surroundings(self.getName(), settings, budgetBytes, onServing);
      Shards shards = new Shards(charter, node, Replication.start(charter, self, listenHost));
      for (ShardLayout shard : held) {
        Path folder = data.resolve("shard-" + shard.getId());
        shards.replicas.put(shard.getId(), new Replica(shard, charter, folder, node));
      }
      shards.replicas.values().forEach(replica -> replica.start(shards.replication, founding));
      charter.getDatabasesList().forEach(node::connect);
      if (!founding) {
        node.rehearse();
      }
      return shards;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot use the data folder " + data + ": " + e, e);
    }
  }

  /** Opens the replicas that the charter wants on this node. An older charter is ignored. */
  public synchronized void adopt(Charter newer) {
    if (newer.getVersion() >= charter.getVersion()) {
      charter = newer;
    }
  }

  /** For the placement group, which shares the shards' port. */
  public Replication replication() {
    return replication;
  }

  /** Takes the next step of a move or a split. Whatever stands in its way, it says so. */
  public CompletableFuture<ReshapeResponse> reshape(ReshapeRequest request) {
    return CompletableFuture.completedFuture(
        ReshapeResponse.newBuilder()
            .setWaiting("this node cannot reshape shard " + request.getShard())
            .build());
  }

  /** The caller gets exactly one answer, except to a Cancel, which has none of its own. */
  public void submit(Request request, Caller caller) {
    Optional<Failure> problem = RequestCheck.problemWith(request);
    Replica replica =
        problem.isPresent()
            ? null
            : replicas.get(KeyHash.shardOf(charter, request.getEntity()).getId());
    if (replica != null) {
      replica.submit(Call.of(request, new Redirected(caller, replica)));
    } else if (!request.hasCancel()) {
      new Call(request, caller, 0).fail(problem.orElse(Failures.NOT_LEADER));
    }
  }

  /** As far as this node's replicas know them. */
  public List<ShardLeader> leaders() {
    return replicas.values().stream().map(Replica::leader).flatMap(Optional::stream).toList();
  }

  public CompletableFuture<List<ReplicaReport>> report() {
    List<CompletableFuture<ReplicaReport>> reports =
        replicas.values().stream().map(Replica::report).toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture[]::new))
        .thenApply(all -> reports.stream().map(CompletableFuture::join).toList());
  }

  /** Completes with why it failed, if it did. */
  public CompletableFuture<Optional<Failure>> control(int shard, QueueControl control) {
    Replica replica = replicas.get(shard);
    return replica == null
        ? CompletableFuture.completedFuture(Optional.of(Failures.NOT_LEADER))
        : replica.control(control);
  }

  /** Returns the shards whose replicas no longer wait. */
  public List<Integer> overrideGuard(OverrideGuardRequest request) {
    replicas.values().forEach(Replica::skipTokensInNextReign);
    return request.getPrepareOnly()
        ? List.of()
        : replication.overrideGuard(request.getUnpreparedList());
  }

  /** Hands over whatever it leads first. */
  @Override
  public void close() {
    replication.handOver();
    replication.close();
    replicas.values().forEach(Replica::close);
    surroundings.close();
  }

  /** What is free, and what the snapshots hold already, so that a restart changes nothing. */
  private static long roomIn(Path data) throws IOException {
    long bytes = Files.getFileStore(data).getUsableSpace();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(data)) {
      boolean linkedTwice = file.getParent() != null && file.getParent().endsWith("state");
      bytes += Files.isRegularFile(file) && !linkedTwice ? Files.size(file) : 0;
    }
    return bytes;
  }
}
