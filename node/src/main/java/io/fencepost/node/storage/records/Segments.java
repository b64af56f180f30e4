package io.fencepost.node.storage.records;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * All of one shard's segments. Those that are sealed stand in an order such that, of a key's rows
 * at one depth, the last is the latest: so the index can be rebuilt by reading them through.
 */
final class Segments {
  static final String SUFFIX = ".blob";

  final Path folder;

  private final Map<Integer, Segment> byHandle = new ConcurrentHashMap<>();
  private final List<Segment> sealed = new ArrayList<>();
  private int lastHandle;

  Segments(Path folder) {
    this.folder = folder;
  }

  /** The chain's rows from that depth on, end to end. Null if one's segment has been retired. */
  byte @Nullable [] read(Chain chain, int fromDepth) {
    byte[] rows = new byte[chain.bytesFrom(fromDepth)];
    int filled = 0;
    for (int depth = fromDepth; depth < chain.places.length; depth++) {
      long place = chain.places[depth];
      if (place == Place.NOWHERE) {
        throw Rows.misplaced();
      }
      Segment segment = byHandle.get(Place.handle(place));
      if (segment == null || !segment.read(place, rows, filled)) {
        return null;
      }
      filled += Place.length(place);
    }
    return rows;
  }

  /** That many more of a segment's bytes are live, or if negative, fewer. */
  void countLive(int handle, int bytes) {
    Segment segment = byHandle.get(handle);
    if (segment != null) {
      segment.liveBytes.addAndGet(bytes);
    }
  }

  synchronized Segment create() {
    do {
      lastHandle = (lastHandle + 1) % Place.HANDLES;
    } while (byHandle.containsKey(lastHandle));
    return create(lastHandle);
  }

  /** Shares another shard's segment under the same handle, so that its places hold here too. */
  void share(Segment written) throws IOException {
    written.checkLength();
    Segment segment = create(written.handle);
    segment.linkTo(written.file, written.checksum());
    segment.durable = written.durable;
    seal(segment);
  }

  synchronized void seal(Segment segment) {
    sealed.add(segment);
  }

  synchronized List<Segment> sealed() {
    return List.copyOf(sealed);
  }

  /**
   * The copy goes right after the last of its sources. Each of its rows was in its key's chain when
   * it was copied, so any newer one at its depth is in a segment that was sealed after all of them.
   */
  synchronized void replace(List<Segment> sources, List<Segment> emptied, Segment copy) {
    sealed.add(sources.stream().mapToInt(sealed::indexOf).max().orElseThrow() + 1, copy);
    sealed.removeAll(emptied);
    emptied.forEach(source -> byHandle.remove(source.handle));
    if (copy.bytes() == 0) {
      sealed.remove(copy);
      byHandle.remove(copy.handle);
    }
  }

  boolean has(Segment segment) {
    return segment.equals(byHandle.get(segment.handle));
  }

  List<Segment> all() {
    return List.copyOf(byHandle.values());
  }

  private synchronized Segment create(int handle) {
    lastHandle = Math.max(lastHandle, handle);
    Segment segment = new Segment(handle, folder.resolve("records-" + handle + SUFFIX));
    byHandle.put(handle, segment);
    return segment;
  }
}
