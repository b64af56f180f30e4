package io.fencepost.node.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.protocol.PeerWire.CopyReply;
import io.fencepost.protocol.PeerWire.CopyRequest;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.protocol.PeerWire.LentFile;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Answers the requests of those who copy this node's snapshots, on a thread of its own. Each
 * request says all that is needed, so nothing is lost here when a connection breaks.
 */
final class Lender implements AutoCloseable {
  /** A copy asks for one part at a time, and asks again if it gets no answer. */
  private static final int MOST_WAITING = 256;

  /** With the longest of names, they still fit the head of a frame. */
  private static final int FILES_A_PAGE = 4_000;

  private final Receiver receiver;
  private final FailureLatch latch;
  private final RateLimiter pace = Parts.newPace();
  private final Set<Long> waiting = ConcurrentHashMap.newKeySet();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("copy-out", true));

  Lender(Receiver receiver, FailureLatch latch) {
    this.receiver = receiver;
    this.latch = latch;
  }

  /**
   * @throws IllegalArgumentException if no node would ask that
   */
  static void check(CopyRequest request) {
    checkArgument(request.getGroup() >= 0 && request.getIndex() >= 0, "a request is malformed");
    checkArgument(
        !request.hasFile()
            || (Parts.isPlain(request.getFile().getName())
                && 0 <= request.getOffset()
                && request.getOffset() <= request.getFile().getBytes()
                && 0 <= request.getBytes()
                && request.getBytes() <= Parts.BYTES),
        "it asks for what is no part of a snapshot");
  }

  void serve(Peer peer, CopyRequest request) {
    check(request);
    if (waiting.size() < MOST_WAITING && waiting.add(request.getId())) {
      thread.execute(() -> Sockets.runOrStop(() -> answer(peer, request)));
    }
  }

  private void answer(Peer peer, CopyRequest request) {
    try {
      if (!thread.isShutdown()) {
        peer.send(Sockets.BULK, replyTo(peer, request));
      }
    } catch (RuntimeException e) {
      if (!latch.absorbs("Could not lend a snapshot", e)) {
        throw e;
      }
    } finally {
      waiting.remove(request.getId());
    }
  }

  private Frame replyTo(Peer peer, CopyRequest request) {
    CopyReply.Builder reply = CopyReply.newBuilder().setId(request.getId());
    Optional<Path> folder =
        receiver.lend(peer.id, request.getGroup(), request.getHistory(), request.getIndex());
    try {
      if (folder.isPresent()) {
        return request.hasFile()
            ? part(folder.get(), request, reply)
            : list(folder.get(), request.getAfter(), reply);
      }
    } catch (NoSuchFileException discarded) {
      // The asker is told so below.
    } catch (IOException failed) {
      receiver.couldNotLend(request.getGroup(), request.getIndex(), failed);
    }
    return Frame.of(Head.newBuilder().setCopyReply(reply.clearFiles().setGone(true)));
  }

  private static Frame list(Path folder, String after, CopyReply.Builder reply) throws IOException {
    List<String> names =
        MoreFiles.listFiles(folder).stream()
            .map(file -> file.getFileName().toString())
            .filter(name -> name.compareTo(after) > 0)
            .sorted()
            .toList();
    for (String name : Iterables.limit(names, FILES_A_PAGE)) {
      reply.addFiles(describe(folder.resolve(name)));
    }
    return Frame.of(Head.newBuilder().setCopyReply(reply.setMore(names.size() > FILES_A_PAGE)));
  }

  private Frame part(Path folder, CopyRequest request, CopyReply.Builder reply) throws IOException {
    Path path = folder.resolve(request.getFile().getName());
    ByteBuffer part;
    requireSame(path, request.getFile());
    try (FileChannel file = FileChannel.open(path, READ, NOFOLLOW_LINKS)) {
      part = Parts.read(file, request.getOffset(), request.getBytes());
    }
    // Once its snapshot is discarded, a file may be used again for other data.
    requireSame(path, request.getFile());
    io.fencepost.raft.Probe.add("lent", part.remaining());
    boolean held = !request.getHeld().isEmpty() && request.getHeld().equals(Parts.digest(part));
    Parts.pace(pace, part.remaining(), held);
    return new Frame(
        Head.newBuilder().setCopyReply(reply.setHeld(held)).build(),
        held ? List.of() : List.of(UnsafeByteOperations.unsafeWrap(part)));
  }

  private static void requireSame(Path path, LentFile listed) throws IOException {
    if (!describe(path).equals(listed)) {
      throw new NoSuchFileException(path.toString());
    }
  }

  private static LentFile describe(Path file) throws IOException {
    BasicFileAttributes found =
        Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
    if (!found.isRegularFile()) {
      throw new NoSuchFileException(file.toString());
    }
    return LentFile.newBuilder()
        .setName(file.getFileName().toString())
        .setBytes(found.size())
        .setStamp(found.lastModifiedTime().to(TimeUnit.NANOSECONDS))
        .build();
  }

  /** It only reads, so a thread that hangs with the disk may be left behind. */
  @Override
  public void close() {
    thread.shutdown();
    boolean unused =
        Uninterruptibles.awaitTerminationUninterruptibly(thread, Duration.ofSeconds(1));
  }
}
