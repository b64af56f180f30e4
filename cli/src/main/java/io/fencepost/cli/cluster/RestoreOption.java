package io.fencepost.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteSource;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.node.StoppedNodes;
import io.fencepost.node.backup.BackupReader;
import io.fencepost.node.backup.Restoration;
import io.fencepost.node.backup.RestoreSource;
import io.fencepost.node.transport.Parts;
import io.fencepost.protocol.BackupGrpc;
import io.fencepost.protocol.BackupReply;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.SeedPart;
import io.fencepost.protocol.SeedRequest;
import io.fencepost.protocol.ShardLayout;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.zip.CRC32C;
import picocli.CommandLine.Option;

/** The part of {@code init} that gives the new nodes a backup's shards. */
final class RestoreOption {
  private static final int COPIES_AT_ONCE = 12;

  @Option(
      names = "--restore",
      paramLabel = "DIR",
      description =
          "Takes the shards and the databases from this backup. It may also be a stopped node's data folder, and is then given once for each such folder. See docs/backup.md.")
  private List<Path> folders = new ArrayList<>();

  // It lets a backup be tried out beside the real cluster. It is off because a drill can never be
  // resumed. Give it to test a backup. See journal/backup.md.
  @Option(
      names = "--drill",
      description = "With --restore: serves only reads, and never touches a database.")
  private boolean drill;

  boolean isGiven() {
    checkArgument(!drill || !folders.isEmpty(), "--drill goes with --restore.");
    return !folders.isEmpty();
  }

  /**
   * Returns the charter once every node has its shards. All have them before the first gets the
   * charter, so a founding that was cut short needs no more.
   *
   * @param addresses by the nodes' names
   * @param draft draws up a new cluster with so many shards, and those databases
   */
  Charter prepare(
      NodeLinks links,
      Map<String, String> addresses,
      Optional<Charter> earlier,
      BiFunction<Integer, List<Database>, Charter> draft)
      throws IOException, InterruptedException, ExecutionException {
    try (RestoreSource source = open()) {
      Restoration restoration = new Restoration(source, drill);
      if (earlier.isPresent()) {
        checkState(
            restoration.hasLedTo(earlier.get()),
            "A node already belongs to cluster %s. Nothing was changed. Start the nodes on empty data folders.",
            earlier.get().getClusterId());
        return earlier.get();
      }
      Charter charter =
          restoration.charter(draft.apply(restoration.shards(), restoration.databases()));
      seed(charter, restoration, node -> links.backup(requireNonNull(addresses.get(node))));
      return charter;
    }
  }

  String whatComesNext() {
    return drill
        ? "It is a drill: it serves reads of the backup's records, and touches no database."
        : "It serves nothing, and touches no database, until you run `fencepost backup resume`.";
  }

  private RestoreSource open() throws IOException {
    return folders.size() > 1 || StoppedNodes.isDataFolder(folders.get(0))
        ? StoppedNodes.open(folders)
        : BackupReader.open(folders.get(0));
  }

  private static void seed(
      Charter charter,
      Restoration restoration,
      Function<String, BackupGrpc.BackupBlockingStub> calls)
      throws InterruptedException, ExecutionException {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            COPIES_AT_ONCE, new ThreadFactoryBuilder().setDaemon(true).build());
    try {
      List<Future<?>> copies = new ArrayList<>();
      for (ShardLayout shard : charter.getShardsList()) {
        SeedRequest seed =
            SeedRequest.newBuilder()
                .setFoundingId(charter.getFoundingId())
                .setShard(shard.getId())
                .build();
        for (String node : shard.getReplicasList()) {
          copies.add(
              threads.submit(
                  () -> new Sender(node, calls, seed).send(restoration.seedOf(shard.getId()))));
        }
      }
      for (Future<?> copy : copies) {
        copy.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private record Sender(
      String node, Function<String, BackupGrpc.BackupBlockingStub> calls, SeedRequest seed) {
    BackupReply send(Map<String, ByteSource> files) throws IOException {
      try {
        for (Map.Entry<String, ByteSource> file : files.entrySet()) {
          send(file.getKey(), file.getValue());
        }
        return calls.apply(node).seed(seed.toBuilder().setFiles(files.size()).build());
      } catch (StatusRuntimeException failed) {
        throw new IllegalStateException(
            "%s did not take shard %d: %s"
                .formatted(node, seed.getShard(), NodeLinks.explain(failed)),
            failed);
      }
    }

    private void send(String name, ByteSource file) throws IOException {
      CRC32C checksum = new CRC32C();
      SeedPart.Builder part = SeedPart.newBuilder().setName(name);
      try (InputStream in = file.openStream()) {
        while (!part.hasChecksum()) {
          byte[] data = new byte[Parts.BYTES];
          int length = in.readNBytes(data, 0, data.length);
          checksum.update(data, 0, length);
          if (length < data.length) {
            part.setChecksum((int) checksum.getValue());
          }
          part.setData(UnsafeByteOperations.unsafeWrap(data, 0, length));
          calls.apply(node).seed(seed.toBuilder().setPart(part).build());
          part.setOffset(part.getOffset() + length);
        }
      }
    }
  }
}
