package io.fencepost.node.shard;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.node.base.BadSectors;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where shards began when an operator overrode the restart guard. The log that a shard goes on from
 * may have missed a split, and the shard must not take back its child's keys. Shards never merge,
 * so a border holds for ever. Any thread may call it.
 *
 * <p>A wrong border would make a shard drop records, so each note ends in a checksum. That looks
 * like one more field, so that an earlier version can still read the note.
 */
final class Borders {
  private static final Logger LOG = LoggerFactory.getLogger(Borders.class);
  private static final String PREFIX = "border-";

  /** The next override finds a lost child founded, and its border no longer lists voters. */
  private static final String LOST_PREFIX = "lost-child-";

  /** Field 1000, of four bytes. */
  private static final byte[] CHECKSUM_TAG = {(byte) 0xc5, 0x3e};

  private static final int TRAILER_BYTES = CHECKSUM_TAG.length + Integer.BYTES;

  private final Path data;
  private final Map<Long, Split> byHash = new ConcurrentHashMap<>();
  private final Map<Long, Split> lostByHash = new ConcurrentHashMap<>();

  /**
   * The notes that are damaged, or from before there were checksums, each with where it belongs.
   */
  private final List<Map.Entry<Split, Map<Long, Split>>> unproven = new ArrayList<>();

  Borders(Path data) throws IOException {
    this.data = data;
    load(PREFIX, byHash);
    load(LOST_PREFIX, lostByHash);
  }

  /** A note without a good checksum counts only once a charter has its shard, beginning there. */
  synchronized void proveBy(Charter charter) {
    for (Map.Entry<Split, Map<Long, Split>> note : unproven) {
      Split border = note.getKey();
      if (Charters.firstHashOf(charter, border.getChild()).equals(Optional.of(border.getAt()))) {
        note.getValue().putIfAbsent(border.getAt(), border);
      }
    }
  }

  /** Returns once they are durable. */
  synchronized void note(List<Split> borders) {
    try (FileChannel directory = FileChannel.open(data)) {
      for (Split border : borders) {
        if (border.getVotersCount() > 0) {
          store(border, LOST_PREFIX, lostByHash);
        }
        store(border, PREFIX, byHash);
      }
      directory.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Those whose children were lost, each with the voters that the charter had for it. */
  List<Split> ofLostChildren() {
    return List.copyOf(lostByHash.values());
  }

  /**
   * The earliest split within that range whose child is younger than the given shard. Shards are
   * numbered as they are made, so each child is founded by its own parent, with the range that it
   * had. A split that lists no voters founds no child: the shard only gives up those keys.
   */
  Optional<Split> missedBy(HashRange range, int afterShard) {
    return byHash.values().stream()
        .filter(border -> range.getFrom() < border.getAt() && border.getAt() < range.getUntil())
        .filter(border -> border.getChild() > afterShard)
        .min(Comparator.comparingInt(Split::getChild));
  }

  private void load(String prefix, Map<Long, Split> into) throws IOException {
    for (Path file : MoreFiles.listFiles(data)) {
      if (file.getFileName().toString().startsWith(prefix)) {
        read(file, into);
      }
    }
  }

  private void read(Path file, Map<Long, Split> into) throws IOException {
    byte[] note = BadSectors.readOrNothing(file);
    byte[] content = Arrays.copyOf(note, Math.max(0, note.length - TRAILER_BYTES));
    try {
      if (Arrays.equals(note, withChecksum(content))) {
        Split border = Split.parseFrom(content);
        into.put(border.getAt(), border);
      } else {
        Split border =
            Split.parseFrom(note).toBuilder()
                .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                .build();
        unproven.add(Map.entry(border, into));
      }
    } catch (InvalidProtocolBufferException damaged) {
      LOG.warn("{} is damaged, and is ignored. The next override writes it anew.", file);
    }
  }

  private static byte[] withChecksum(byte[] content) {
    return Bytes.concat(content, CHECKSUM_TAG, Hashing.crc32c().hashBytes(content).asBytes());
  }

  private void store(Split border, String prefix, Map<Long, Split> into) throws IOException {
    Path next = data.resolve("next-border");
    Files.write(next, withChecksum(border.toByteArray()), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(next, data.resolve(prefix + border.getAt()), ATOMIC_MOVE);
    into.put(border.getAt(), border);
  }
}
