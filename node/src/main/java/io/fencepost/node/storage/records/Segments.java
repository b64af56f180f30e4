package io.fencepost.node.storage.records;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * All of one shard's segments. Those that are sealed stand in an order such that, of a key's rows,
 * the last is the latest: so the index can be rebuilt by reading them through.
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

  /** Null if it has been retired. */
  @Nullable Segment at(long place) {
    return byHandle.get(Place.handle(place));
  }

  /** The row at that place is no longer its key's latest. */
  void superseded(long place) {
    Segment segment = place == Place.NOWHERE ? null : at(place);
    if (segment != null) {
      segment.liveBytes.addAndGet(-Place.length(place));
    }
  }

  synchronized Segment create() {
    do {
      lastHandle = (lastHandle + 1) % Place.HANDLES;
    } while (byHandle.containsKey(lastHandle));
    Segment segment = new Segment(lastHandle, folder.resolve("records-" + lastHandle + SUFFIX));
    byHandle.put(segment.handle, segment);
    return segment;
  }

  synchronized void seal(Segment segment) {
    sealed.add(segment);
  }

  synchronized List<Segment> sealed() {
    return List.copyOf(sealed);
  }

  /**
   * The copy takes the place of the last of its sources. Each of its rows was its key's latest when
   * it was copied, so any newer one is in a segment that was sealed after all of them.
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
}
