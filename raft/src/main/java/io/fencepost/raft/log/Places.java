package io.fencepost.raft.log;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.checkIndex;

import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import io.fencepost.raft.log.ShardIndex.Place;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A list that grows at its end and shrinks at both. It is packed into arrays, because the collector
 * would copy an object for each entry in two of its pauses (journal/collector.md).
 */
final class Places extends AbstractList<Place> implements RandomAccess {
  private static final int PAGE = 128;

  private static final class Page {
    private final long[] terms = new long[PAGE];
    private final long[] indexes = new long[PAGE];
    private final @Nullable Members[] members = new Members[PAGE];
    private final Segment[] segments = new Segment[PAGE];
    private final int[] offsets = new int[PAGE];
    private final int[] lengths = new int[PAGE];
    private final int[] checksums = new int[PAGE];
    private final boolean[] damaged = new boolean[PAGE];

    Place get(int at) {
      return new Place(
          new Position(terms[at], indexes[at]),
          members[at],
          segments[at],
          offsets[at],
          lengths[at],
          checksums[at],
          damaged[at]);
    }

    void put(int at, Place place) {
      terms[at] = place.position().term();
      indexes[at] = place.position().index();
      members[at] = place.members();
      segments[at] = place.segment();
      offsets[at] = place.offset();
      lengths[at] = place.length();
      checksums[at] = place.checksum();
      damaged[at] = place.damaged();
    }
  }

  private final List<Page> pages = new ArrayList<>();

  /** Both count from the start of the first page. */
  private int start;

  private int end;

  @Override
  public int size() {
    return end - start;
  }

  @Override
  public Place get(int index) {
    int at = start + checkIndex(index, size());
    return pages.get(at / PAGE).get(at % PAGE);
  }

  @Override
  public Place set(int index, Place place) {
    Place before = get(index);
    put(start + index, place);
    return before;
  }

  @Override
  public boolean add(Place place) {
    if (end == pages.size() * PAGE) {
      pages.add(new Page());
    }
    put(end++, place);
    modCount++;
    return true;
  }

  @Override
  protected void removeRange(int from, int until) {
    checkArgument(from == 0 || until == size(), "%s to %s is at neither end", from, until);
    if (from == 0) {
      int freed = (start + until) / PAGE;
      pages.subList(0, freed).clear();
      start += until - freed * PAGE;
      end -= freed * PAGE;
    } else {
      end = start + from;
      pages.subList((end + PAGE - 1) / PAGE, pages.size()).clear();
    }
    modCount++;
  }

  private void put(int at, Place place) {
    pages.get(at / PAGE).put(at % PAGE, place);
  }
}
