package io.fencepost.node.shard;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import io.fencepost.core.Shard;
import io.fencepost.node.base.BadSectors;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A note on disk that the shard may have forgotten tokens, because an operator overrode the restart
 * guard. It lasts until this replica has begun a reign above them.
 *
 * <p>The note holds the highest token that was found in a database. An adoption can raise a shard's
 * tokens by any amount, and if the log has lost it, only the adopted row still says how far.
 *
 * <p>The log may also have missed an earlier leap, whose tokens no database that answers has seen.
 * So each leap has a random part, and two from one ceiling do not give the same tokens.
 */
final class TokenSkip {
  private static final long MOST = Limits.ROW_TOKEN_LIMIT + Shard.FORGOTTEN_TOKENS;

  private final Path folder;
  private final Path note;
  private volatile boolean owed;
  private volatile long highestToken;
  private volatile Charter charter = Charter.getDefaultInstance();

  TokenSkip(ShardFolder folder) {
    this.folder = folder.root();
    note = folder.tokenSkip();
    owed = Files.exists(note);
    highestToken = owed ? read(note) : 0;
  }

  boolean isOwed() {
    return owed;
  }

  long highestToken() {
    return highestToken;
  }

  void adopt(Charter newer) {
    charter = newer;
  }

  /**
   * For the first reign after an override. One that has left its token in the charter needs no
   * note.
   */
  long tokensForNewHistory(long ceiling) {
    return charter.hasHighestToken()
        ? Math.max(0, Longs.constrainToRange(charter.getHighestToken(), 0, MOST) - ceiling) + leap()
        : tokensAbove(ceiling);
  }

  /** How many to skip above that ceiling. */
  long tokensAbove(long ceiling) {
    return owed ? Math.max(0, highestToken - ceiling) + leap() : 0;
  }

  private static long leap() {
    return ThreadLocalRandom.current().nextLong(Shard.FORGOTTEN_TOKENS, 2 * Shard.FORGOTTEN_TOKENS);
  }

  synchronized void owe(long found) {
    long highest = Longs.constrainToRange(found, highestToken, MOST);
    try (FileChannel directory = FileChannel.open(folder, StandardOpenOption.READ)) {
      Files.write(note, Longs.toByteArray(highest), CREATE, WRITE, SYNC);
      directory.force(true);
      highestToken = highest;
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

  /** An older version's note is empty. */
  private static long read(Path note) {
    try {
      byte[] bytes = BadSectors.readOrNothing(note);
      return bytes.length < Long.BYTES
          ? 0
          : Longs.constrainToRange(Longs.fromByteArray(bytes), 0, MOST);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
