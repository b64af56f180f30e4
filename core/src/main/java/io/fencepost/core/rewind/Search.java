package io.fencepost.core.rewind;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.port.KeptUpdates.Listed;
import io.fencepost.core.port.KeptUpdates.Listing;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Witnesses;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.Lack;
import io.fencepost.protocol.LackingEntity;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.StoredQueueEntry;
import io.fencepost.protocol.Witness;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Goes through one queue's kept updates, newest first, for those that the database lacks. Each
 * entity's token in the fence says how far back it must go, whatever the pattern of the loss.
 *
 * <p>It is <i>complete</i> if it has found all that the database is known to lack, and the database
 * has the update just before an unbroken run of kept ones that reaches the present.
 */
final class Search {
  private static final int FULL_PAGE_BYTES = 512 << 10;

  /** Batches that were under way together are confirmed within this time of each other. */
  private static final long OVERLAP_MILLIS = 10_000;

  /** A fail-over is mostly this recent, which spares the nodes reading all their files. */
  private static final long FIRST_REACH_MILLIS = 60_000;

  /**
   * @param lostSlots of the witnesses that the database lacks
   * @param silent the nodes that may keep more
   */
  record Outcome(
      Lack lack, List<LackingEntity> entities, List<Long> lostSlots, List<String> silent) {
    /** A write that the database lacks, and preferably one that does not come back. */
    Optional<RestoreAlarm> proof() {
      return entities.stream()
          .max(comparing(it -> it.getAfter() > it.getDatabaseToken()))
          .map(
              it ->
                  RestoreAlarm.newBuilder()
                      .setLost(write(it.getEntity(), it.getThrough()))
                      .setDatabaseToken(it.getDatabaseToken())
                      .build());
    }
  }

  /**
   * @param soFar has only the times of what it has found lacking, on this page and before
   */
  record Found(List<StoredQueueEntry> entries, Lack soFar) {}

  private final ApplyQueue queue;
  private final HashRange range;
  private final Ports ports;
  private final Pause pause;
  private final Links links;
  private final BiConsumer<Found, Runnable> found;
  private final Consumer<Outcome> done;
  private final Lack.Builder lack = Lack.newBuilder();
  private final ArrayDeque<Listed> blocks = new ArrayDeque<>();
  private List<Long> lostSlots = List.of();
  private List<String> silent = List.of();

  /** The time from which on it has listed the blocks. */
  private long sinceMillis;

  /** It may stop once the database has all of some seconds before this. 0 if it may not. */
  private long calmBeforeMillis;

  /** It has had all listed blocks from this number on. */
  private long lowest;

  /** Where the unbroken run begins, and whether the database has all before that. */
  private long runFrom;

  private boolean hasAllBeforeRun;

  /**
   * @param found takes the updates that can be queued again, and says when to go on
   */
  Search(
      ApplyQueue queue,
      HashRange range,
      Ports ports,
      Expectations expectations,
      Pause pause,
      BiConsumer<Found, Runnable> found,
      Consumer<Outcome> done) {
    this.queue = queue;
    this.range = range;
    this.ports = ports;
    this.pause = pause;
    this.found = found;
    this.done = done;
    links = new Links(queue, range, ports, expectations, pause);
    lowest = queue.trims().count();
    runFrom = lowest;
  }

  void throughAll() {
    ports.fetchers().run(this::parkedAsBehind, this::lookForKnownWrites);
  }

  /** A fail-over before that time has lost the last commits before it, and no others. */
  void throughFailOver(long noticedMillis) {
    // A shard that has split may have no witness of its own left to show how far to go.
    if (queue.witnesses().alarm().stream().allMatch(it -> links.owns(it.getLost().getEntity()))) {
      calmBeforeMillis = noticedMillis;
      sinceMillis = Math.max(0, noticedMillis - FIRST_REACH_MILLIS);
    }
    throughAll();
  }

  private List<Witness> parkedAsBehind() {
    return Streams.stream(queue.backlog().allParkedChains())
        .filter(chain -> chain.getReason() == ParkedChain.Reason.DATABASE_BEHIND)
        .map(chain -> write(chain.getEntity(), chain.getToken()))
        .toList();
  }

  /** These show a loss even where nothing is kept. */
  private void lookForKnownWrites(List<Witness> parked) {
    List<Witness> witnesses = queue.witnesses().oldestFirst();
    Witness last = queue.trims().last();
    List<Witness> writes = new ArrayList<>(parked);
    writes.addAll(witnesses);
    writes.add(last);
    queue.witnesses().alarm().map(RestoreAlarm::getLost).ifPresent(writes::add);
    queue.witnesses().alarm().map(Witnesses::firstLostUnder).ifPresent(writes::add);
    writes.removeIf(it -> it.getEntity().isEmpty());
    links.lookFor(
        writes,
        isLacking -> {
          lostSlots = witnesses.stream().filter(isLacking).map(Witness::getSlot).toList();
          hasAllBeforeRun = runFrom == 0 || isHeld(last, isLacking);
          list();
        });
  }

  private void list() {
    ports.kept().list(queue.database().getId(), range, sinceMillis, this::listed);
  }

  private void listed(Listing listing) {
    silent = listing.silent();
    listing.blocks().stream()
        .filter(it -> it.block().getFirst() < lowest)
        .sorted(comparingLong((Listed it) -> it.block().getFirst()).reversed())
        .forEach(blocks::add);
    readPage();
  }

  private void readPage() {
    List<Listed> page = new ArrayList<>();
    for (long bytes = 0; !blocks.isEmpty() && bytes < FULL_PAGE_BYTES; ) {
      bytes += blocks.getFirst().block().getBytes();
      page.add(blocks.removeFirst());
    }
    if (!page.isEmpty()) {
      ports.kept().read(page, contents -> lookFor(Lists.transform(page, Listed::block), contents));
    } else if (sinceMillis > 0 && !isComplete()) {
      sinceMillis = 0;
      list();
    } else {
      finish();
    }
  }

  private void lookFor(List<KeptBlock> page, List<KeptEntries> contents) {
    List<Witness> writes = new ArrayList<>();
    for (KeptEntries content : contents) {
      content.getEntriesList().stream()
          .filter(entry -> links.owns(entry.getEntity()))
          .forEach(entry -> writes.add(write(entry.getEntity(), entry.getToken())));
      if (!content.getBefore().getEntity().isEmpty()) {
        writes.add(content.getBefore());
      }
    }
    links.lookFor(writes, isLacking -> judge(page, contents, isLacking));
  }

  private void judge(List<KeptBlock> page, List<KeptEntries> kept, Predicate<Witness> isLacking) {
    List<StoredQueueEntry> taken = new ArrayList<>();
    for (int i = 0; i < page.size(); i++) {
      KeptBlock block = page.get(i);
      lowest = block.getFirst();
      if (kept.get(i).getEntriesCount() > 0 && block.getFirst() + block.getCount() == runFrom) {
        runFrom = block.getFirst();
        hasAllBeforeRun = runFrom == 0 || isHeld(kept.get(i).getBefore(), isLacking);
      }
      for (StoredQueueEntry entry : Lists.reverse(kept.get(i).getEntriesList())) {
        Link link = links.of(entry.getEntity());
        if (link != null && isLacking.test(write(entry.getEntity(), entry.getToken()))) {
          noteLacking(block, link.awaits(entry.getToken()));
          link.take(entry).ifPresent(taken::add);
        }
      }
    }
    long reachedMillis = page.get(page.size() - 1).getConfirmedMs();
    boolean mayStop = reachedMillis < calmBeforeMillis - OVERLAP_MILLIS && isComplete();
    found.accept(
        new Found(taken, lack.build()), () -> pause.goOn(mayStop ? this::finish : this::readPage));
  }

  private void noteLacking(KeptBlock block, boolean isLost) {
    long millis = block.getConfirmedMs();
    // An update that an earlier rewind has queued again is not part of this loss.
    if (isLost) {
      lack.setOldestMs(lack.getOldestMs() == 0 ? millis : Math.min(lack.getOldestMs(), millis))
          .setNewestMs(Math.max(lack.getNewestMs(), millis));
    }
    calmBeforeMillis = Math.min(calmBeforeMillis, millis);
    hasAllBeforeRun &= block.getFirst() >= runFrom;
  }

  private boolean isComplete() {
    return hasAllBeforeRun && links.all().stream().allMatch(Link::isClosed);
  }

  private void finish() {
    List<LackingEntity> entities =
        links.all().stream()
            .filter(link -> link.hasTakenAny() || !link.isClosed())
            .map(Link::report)
            .toList();
    for (LackingEntity entity : entities) {
      lack.setUpdates(lack.getUpdates() + entity.getUpdates())
          .setEvents(lack.getEvents() + entity.getEvents())
          .setEntities(lack.getEntities() + (entity.getUpdates() > 0 ? 1 : 0));
    }
    done.accept(new Outcome(lack.setComplete(isComplete()).build(), entities, lostSlots, silent));
  }

  /** Nothing is known of what an earlier version has trimmed. */
  private static boolean isHeld(Witness write, Predicate<Witness> isLacking) {
    return !write.getEntity().isEmpty() && !isLacking.test(write);
  }

  private static Witness write(String entity, long token) {
    return Witness.newBuilder().setEntity(entity).setToken(token).build();
  }
}
