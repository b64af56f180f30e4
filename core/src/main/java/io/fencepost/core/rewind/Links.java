package io.fencepost.core.rewind;

import com.google.common.collect.Iterables;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Witness;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks a database which writes it has, and makes a {@link Link} for each entity that lacks one. If
 * those are too many for the heap, it keeps to a slice of the keys, and leaves the rest for later.
 */
final class Links {
  private static final int ENTITIES_PER_READ = 1_000;

  /** One page may add its own to these. */
  private static final int MOST_LINKS = 16_384;

  private final ApplyQueue queue;
  private final HashRange range;
  private final Ports ports;
  private final Expectations expectations;
  private final Pause pause;
  private final Map<String, Link> byEntity = new LinkedHashMap<>();
  private HashRange slice;

  Links(ApplyQueue queue, HashRange range, Ports ports, Expectations expectations, Pause pause) {
    this.queue = queue;
    this.range = range;
    this.ports = ports;
    this.expectations = expectations;
    this.pause = pause;
    slice = range;
  }

  boolean owns(String entity) {
    return KeyHash.contains(slice, KeyHash.of(entity));
  }

  /** Forgets all links, and returns whether any keys are left. */
  boolean turnToNextSlice() {
    byEntity.clear();
    long until = Math.min(range.getUntil(), 2 * slice.getUntil() - slice.getFrom());
    slice = HashRange.newBuilder().setFrom(slice.getUntil()).setUntil(until).build();
    return slice.getFrom() < until;
  }

  @Nullable Link of(String entity) {
    return byEntity.get(entity);
  }

  Collection<Link> all() {
    return byEntity.values();
  }

  /** Goes on with whether the database lacks a write, which may be asked of any of those. */
  void lookFor(List<Witness> writes, Consumer<Predicate<Witness>> then) {
    List<String> entities = writes.stream().map(Witness::getEntity).distinct().toList();
    Map<String, Long> held = new HashMap<>();
    Predicate<Witness> isLacking = it -> held.getOrDefault(it.getEntity(), 0L) < it.getToken();
    read(
        Iterables.partition(entities, ENTITIES_PER_READ).iterator(),
        held,
        () ->
            link(
                writes.stream()
                    .filter(isLacking)
                    .map(Witness::getEntity)
                    .filter(entity -> owns(entity) && !byEntity.containsKey(entity))
                    .distinct()
                    .toList(),
                held,
                () -> then.accept(isLacking)));
  }

  private void read(Iterator<List<String>> pieces, Map<String, Long> held, Runnable then) {
    if (pieces.hasNext()) {
      read(pieces.next(), held, () -> read(pieces, held, then));
    } else {
      then.run();
    }
  }

  private void read(List<String> entities, Map<String, Long> held, Runnable then) {
    Consumer<String> failed = why -> pause.after(why, () -> read(entities, held, then));
    Consumer<List<HeldRow>> answered =
        rows -> {
          if (rows.size() != entities.size()) {
            failed.accept("The database answered " + rows.size() + " of " + entities.size());
            return;
          }
          for (int i = 0; i < rows.size(); i++) {
            held.put(entities.get(i), rows.get(i).getToken());
          }
          pause.goOn(then);
        };
    ports.databases().read(queue.database(), entities, /* withValues= */ false, answered, failed);
  }

  private void link(List<String> entities, Map<String, Long> held, Runnable then) {
    if (entities.isEmpty()) {
      narrow();
      then.run();
      return;
    }
    // It fails only as the reign ends.
    var unused =
        expectations
            .pageOf(queue.database().getName(), entities)
            .thenAccept(
                page ->
                    ports
                        .fetchers()
                        .run(
                            () -> linksOf(page, held),
                            made -> {
                              byEntity.putAll(made);
                              link(entities.subList(page.records(), entities.size()), held, then);
                            }));
  }

  private void narrow() {
    while (byEntity.size() > MOST_LINKS && slice.getUntil() - slice.getFrom() > 1) {
      slice = slice.toBuilder().setUntil((slice.getFrom() + slice.getUntil()) / 2).build();
      byEntity.keySet().removeIf(entity -> !owns(entity));
    }
  }

  private Map<String, Link> linksOf(Expectations.Page page, Map<String, Long> held) {
    Map<String, Link> made = new LinkedHashMap<>();
    page.expected()
        .forEach(
            it -> made.put(it.entity(), new Link(queue, it, held.getOrDefault(it.entity(), 0L))));
    return made;
  }
}
