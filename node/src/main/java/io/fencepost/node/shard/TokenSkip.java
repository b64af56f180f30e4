package io.fencepost.node.shard;

import io.fencepost.core.Shard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A note on disk that the shard may have forgotten tokens, because an operator overrode the restart
 * guard. It lasts until this replica has begun a reign above them.
 */
final class TokenSkip {
  private final Path folder;
  private final Path note;
  private volatile boolean owed;

  TokenSkip(ShardFolder folder) {
    this.folder = folder.root();
    note = folder.tokenSkip();
    owed = Files.exists(note);
  }

  boolean isOwed() {
    return owed;
  }

  long tokens() {
    return owed ? Shard.FORGOTTEN_TOKENS : 0;
  }

  synchronized void owe() {
    try (FileChannel directory = FileChannel.open(folder, StandardOpenOption.READ)) {
      Files.write(note, new byte[0]);
      directory.force(true);
      owed = true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void paid() {
    try {
      Files.deleteIfExists(note);
      owed = false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
