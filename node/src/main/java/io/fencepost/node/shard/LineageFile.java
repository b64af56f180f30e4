package io.fencepost.node.shard;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import io.fencepost.core.marks.Witnesses;
import io.fencepost.protocol.LineageImage;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an election needs of a shard's lineage before the log is replayed: the history, and which
 * databases have had a mark, are paused, or are silent, and where they are.
 */
public final class LineageFile {
  private static final Logger LOG = LoggerFactory.getLogger(LineageFile.class);

  private final Path file;
  private final Executor disk;
  private final Object writing = new Object();
  private volatile LineageImage known;

  public LineageFile(Path file, Executor disk) {
    this.file = file;
    this.disk = disk;
    known = read(file).orElse(LineageImage.getDefaultInstance());
  }

  /** It lacks a checksum if the file was damaged, or is of an early format. Any thread may ask. */
  public LineageImage known() {
    return known;
  }

  /**
   * For the shard's thread. A start replays an older outline first, which takes nothing back.
   *
   * @param skipped whether it is a snapshot's, so that the file may have missed changes before it
   */
  public void take(LineageImage outline, boolean skipped) {
    Set<Integer> marked = new TreeSet<>(known.getMarkedList());
    marked.addAll(outline.getMarkedList());
    LineageImage later = Witnesses.BY_AGE.compare(outline, known) < 0 ? known : outline;
    LineageImage next = withChecksum(content(later).clearMarked().addAllMarked(marked));
    LineageImage sameAge =
        withChecksum(content(next).clearReigns().addAllReigns(known.getReignsList()));
    if (!known.equals(skipped ? next : sameAge)) {
      known = next;
      disk.execute(this::write);
    }
  }

  private void write() {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    synchronized (writing) {
      try (FileChannel folder = FileChannel.open(file.resolveSibling("."), READ)) {
        Files.write(draft, known.toByteArray(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        Files.move(draft, file, ATOMIC_MOVE);
        folder.force(true);
      } catch (IOException e) {
        LOG.warn("Could not write {}: {}. The next start writes it again.", file, e.toString());
      }
    }
  }

  /** Empty if the file is damaged, which is no sign that no database has had a mark. */
  private static Optional<LineageImage> read(Path file) {
    try {
      LineageImage stored = LineageImage.parseFrom(Files.readAllBytes(file));
      LineageImage.Builder content = content(stored);
      if (!stored.equals(
          stored.hasChecksum()
              ? withChecksum(content)
              : content.clearSilent().clearReigns().build())) {
        throw new IOException("It does not match its checksum");
      }
      return Optional.of(stored);
    } catch (NoSuchFileException missing) {
      return Optional.of(withChecksum(LineageImage.newBuilder()));
    } catch (IOException e) {
      LOG.warn("Could not read {}: {}. It is made anew from the log.", file, e.toString());
      return Optional.empty();
    }
  }

  private static LineageImage.Builder content(LineageImage outline) {
    return LineageImage.newBuilder()
        .setHistory(outline.getHistory())
        .addAllReigns(outline.getReignsList())
        .addAllMarked(outline.getMarkedList())
        .addAllPaused(outline.getPausedList())
        .putAllAddresses(new TreeMap<>(outline.getAddressesMap()))
        .addAllSilent(outline.getSilentList());
  }

  private static LineageImage withChecksum(LineageImage.Builder content) {
    return content
        .setChecksum(Hashing.crc32c().hashBytes(content.build().toByteArray()).asInt())
        .build();
  }
}
