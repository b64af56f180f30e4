package io.fencepost.node.shard;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The hashes at which shards began when an operator overrode the restart guard. The log that a
 * shard goes on from may have missed a split, and the shard must not take back its child's keys.
 * Shards never merge, so a border holds for ever. Any thread may call it.
 */
final class Borders {
  private static final String PREFIX = "border-";

  private final Path data;
  private final NavigableSet<Long> hashes = new ConcurrentSkipListSet<>();

  Borders(Path data) throws IOException {
    this.data = data;
    MoreFiles.listFiles(data).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.startsWith(PREFIX))
        .map(name -> Longs.tryParse(name.substring(PREFIX.length())))
        .filter(Objects::nonNull)
        .forEach(hashes::add);
  }

  /** Returns once they are durable. */
  void note(List<Long> borders) {
    try (FileChannel directory = FileChannel.open(data)) {
      for (long hash : borders) {
        Files.write(data.resolve(PREFIX + hash), new byte[0]);
      }
      directory.force(true);
      hashes.addAll(borders);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A split with no voters, which founds no child: the shard only gives up those keys. */
  Optional<Split> missedBy(HashRange range) {
    return Optional.ofNullable(hashes.higher(range.getFrom()))
        .filter(at -> at < range.getUntil())
        .map(at -> Split.newBuilder().setAt(at).build());
  }
}
