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

  private final Path folder;
  private final Map<Integer, Segment> byHandle = new ConcurrentHashMap<>();
  private final List<Segment> sealed = new ArrayList<>();
  private int lastHandle;

  Segments(Path folder) {
    this.folder = folder;
  }

  /** The chain's rows, end to end. Null if one was in a segment that has been retired. */
  byte @Nullable [] read(Chain chain) {
    byte[] rows = new byte[chain.bytes()];
    int filled = 0;
    for (long place : chain.places) {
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

  /** A row has entered its key's chain, or with a negative length, has left it. */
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
    segment.linkTo(written.file);
    seal(segment);
  }

  synchronized void seal(Segment segment) {
    sealed.add(segment);
  }

  synchronized List<Segment> sealed() {
    return List.copyOf(sealed);
  }

  /**
   * The copy takes the place of the last of its sources. Each of its rows was in its key's chain
   * when it was copied, so any newer one at its depth is in a segment that was sealed after all of
   * them.
   */
  synchronized void replace(List<Segment> sources, Segment copy) {
    sealed.set(sources.stream().mapToInt(sealed::indexOf).max().orElseThrow(), copy);
    sealed.removeAll(sources);
    sources.forEach(source -> byHandle.remove(source.handle));
    if (copy.bytes() == 0) {
      sealed.remove(copy);
      byHandle.remove(copy.handle);
    }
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
