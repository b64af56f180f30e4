package io.fencepost.core.state;

import com.google.common.collect.AbstractSequentialIterator;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Goes through a stored list that may be longer than the heap can hold. */
final class Pages {
  static final int SIZE = 1_024;

  interface Reader<T> {
    /** The items after that one, or from the first. */
    List<T> after(Optional<T> last, int most);
  }

  private Pages() {}

  static <T> Iterable<T> of(Reader<T> reader) {
    Iterable<List<T>> pages =
        () ->
            new AbstractSequentialIterator<>(reader.after(Optional.empty(), SIZE)) {
              @Override
              protected @Nullable List<T> computeNext(List<T> page) {
                return page.size() < SIZE
                    ? null
                    : reader.after(Optional.of(page.get(page.size() - 1)), SIZE);
              }
            };
    return Iterables.concat(pages);
  }
}
