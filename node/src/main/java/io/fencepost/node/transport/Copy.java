package io.fencepost.node.transport;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.LongMath;
import io.fencepost.protocol.PeerWire.CopyRequest;
import io.fencepost.protocol.PeerWire.LentFile;
import io.fencepost.raft.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Fills a draft with the files of a peer's snapshot. Files of one name differ between replicas, and
 * a crash may have torn the draft. So whatever is at hand counts only once the lender has found
 * each part of it equal to its own.
 */
final class Copy {
  record Order(
      Peer lender, int group, long history, Snapshot snapshot, Path draft, List<Path> earlier) {}

  interface Source {
    /** Waits for the answer, and for as long as the pace demands. */
    Copies.Reply ask(CopyRequest.Builder request) throws CopyException;

    boolean hasRoomFor(long lackingBytes, long copiedBytes);
  }

  /** A longer sync would hold up those of the log. */
  private static final int MOST_UNSYNCED_BYTES = 4 << 20;

  private static final long SMALL_BYTES = 4 << 20;
  private static final int FEW_FILES = 256;

  private final Order order;
  private final Source source;
  private final List<LentFile> files;
  private final Set<String> names;
  private final long bytes;
  private long lackingBytes;

  Copy(Order order, Source source, List<LentFile> files) throws CopyException {
    this.order = order;
    this.source = source;
    this.files = files;
    names = namesOf(files);
    bytes = files.stream().mapToLong(LentFile::getBytes).reduce(0, LongMath::saturatedAdd);
  }

  static Set<String> namesOf(List<LentFile> files) throws CopyException {
    Set<String> names = new HashSet<>();
    for (LentFile file : files) {
      if (!Parts.isPlain(file.getName()) || file.getBytes() < 0 || !names.add(file.getName())) {
        throw new CopyException("the list of its files is malformed");
      }
    }
    return names;
  }

  /** Each file costs a round trip and a sync, however little it holds. */
  boolean isSmall() {
    return bytes <= SMALL_BYTES && files.size() <= FEW_FILES;
  }

  void run() throws IOException, CopyException {
    try {
      gatherWhatIsAtHand();
      for (LentFile file : files) {
        complete(file, order.draft().resolve(file.getName()));
      }
      try (FileChannel folder = FileChannel.open(order.draft(), READ)) {
        folder.force(true);
      }
    } catch (IOException e) {
      // After a failed sync, a file can read as whole and never reach the disk.
      try {
        keepOnly(Set.of());
      } catch (IOException too) {
        e.addSuppressed(too);
      }
      throw e;
    }
  }

  private void gatherWhatIsAtHand() throws IOException {
    Files.createDirectories(order.draft());
    keepOnly(names);
    lackingBytes = bytes;
    for (LentFile file : files) {
      Path path = order.draft().resolve(file.getName());
      // A linked file is another snapshot's too, and so must never be written.
      if (sizeOf(path) > file.getBytes() || (sizeOf(path) < file.getBytes() && isLinked(path))) {
        Files.delete(path);
      }
      for (Path folder : order.earlier()) {
        linkIfAlike(path, folder.resolve(file.getName()), file.getBytes());
      }
      lackingBytes -= sizeOf(path);
    }
  }

  private static void linkIfAlike(Path path, Path own, long bytes) throws IOException {
    try {
      if (bytes > 0 && !Files.exists(path) && Files.size(own) == bytes) {
        Files.createLink(path, own);
      }
    } catch (NoSuchFileException none) {
      // It is fetched instead.
    }
  }

  private void complete(LentFile file, Path path) throws IOException, CopyException {
    long offset = sizeOf(path);
    if (offset > 0 && !isBeginningOf(file, path, offset)) {
      Files.delete(path);
      lackingBytes += offset;
      offset = 0;
    }
    try (FileChannel out = FileChannel.open(path, CREATE, WRITE, NOFOLLOW_LINKS)) {
      for (long synced = offset; offset < file.getBytes(); ) {
        for (ByteBuffer part = fetch(file, offset); part.hasRemaining(); ) {
          offset += out.write(part, offset);
        }
        if (offset - synced >= MOST_UNSYNCED_BYTES) {
          out.force(false);
          synced = offset;
        }
      }
      out.force(true);
    }
  }

  private boolean isBeginningOf(LentFile file, Path path, long bytes)
      throws IOException, CopyException {
    try (FileChannel held = FileChannel.open(path, READ, NOFOLLOW_LINKS)) {
      for (long offset = 0; offset < bytes; offset += Parts.BYTES) {
        CopyRequest.Builder request = partOf(file, offset, bytes);
        request.setHeld(Parts.digest(Parts.read(held, offset, request.getBytes())));
        if (!source.ask(request).head().getHeld()) {
          return false;
        }
      }
    }
    return true;
  }

  private ByteBuffer fetch(LentFile file, long offset) throws IOException, CopyException {
    if (!source.hasRoomFor(lackingBytes, bytes - lackingBytes)) {
      keepOnly(Set.of());
      throw new CopyException("this node's disk has no room for it");
    }
    CopyRequest.Builder request = partOf(file, offset, file.getBytes());
    ByteBuffer part = source.ask(request).part().asReadOnlyByteBuffer();
    if (part.remaining() != request.getBytes()) {
      throw new CopyException("a part of it has the wrong length");
    }
    lackingBytes -= part.remaining();
    return part;
  }

  private static CopyRequest.Builder partOf(LentFile file, long offset, long end) {
    int bytes = (int) Math.min(Parts.BYTES, end - offset);
    return CopyRequest.newBuilder().setFile(file).setOffset(offset).setBytes(bytes);
  }

  private void keepOnly(Set<String> kept) throws IOException {
    for (Path path : MoreFiles.listFiles(order.draft())) {
      if (!kept.contains(path.getFileName().toString())
          || !Files.isRegularFile(path, NOFOLLOW_LINKS)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private static long sizeOf(Path path) throws IOException {
    return Files.exists(path) ? Files.size(path) : 0;
  }

  private static boolean isLinked(Path path) throws IOException {
    return Files.exists(path) && (Integer) Files.getAttribute(path, "unix:nlink") > 1;
  }
}
