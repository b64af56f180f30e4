package io.fencepost.core.rewind;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  private static final int PARKED_PER_PAGE = 1_000;
  private static final int ENTITIES_NAMED = 1_000;

  /**
   * @param entities the first of those that lack something
   * @param proof a write that the database lacks, and preferably one that does not come back
   * @param lostSlots of the witnesses that the database lacks
   * @param silent the nodes that may keep more
   * @param isSettled whether a resync has answered for all that the database lacks
   */
  record Outcome(
      Lack lack,
      List<LackingEntity> entities,
      Optional<RestoreAlarm> proof,
      List<Long> lostSlots,
      List<String> silent,
      boolean isSettled) {}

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
  private final Lack.Builder lack = Lack.newBuilder().setComplete(true);
  private final List<LackingEntity> named = new ArrayList<>();
  private final Set<String> silent = new LinkedHashSet<>();
  private final ArrayDeque<Listed> blocks = new ArrayDeque<>();
  private List<Long> lostSlots = List.of();
  private Optional<RestoreAlarm> proof = Optional.empty();

  /** The time from which on it has listed the blocks. */
  private long sinceMillis;

  /** It may stop once the database has all of some seconds before this. 0 if it may not. */
  private long calmBeforeMillis;

  /** It has had all listed blocks from this number on. */
  private long lowest;

  /** Where the unbroken run begins, and whether the database has all before that. */
  private long runFrom;

  private boolean hasAllBeforeRun;

  /** Later updates have gone on since that resync, so what it has left must not come after them. */
  private boolean isSettled;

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
  }

  /** It goes through them once for each slice of the keys that {@link Links} needs. */
  void throughAll() {
    blocks.clear();
    lookForParkedAfter("");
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

  private void lookForParkedAfter(String entity) {
    ports
        .fetchers()
        .run(() -> queue.backlog().parkedChainsAfter(entity, PARKED_PER_PAGE), this::lookForParked);
  }

  private void lookForParked(List<ParkedChain> page) {
    links.lookFor(
        page.stream()
            .filter(chain -> chain.getReason() == ParkedChain.Reason.DATABASE_BEHIND)
            .filter(chain -> links.owns(chain.getEntity()))
            .map(chain -> write(chain.getEntity(), chain.getToken()))
            .toList(),
        isLacking -> {
          if (page.size() < PARKED_PER_PAGE) {
            lookForKnownWrites();
          } else {
            lookForParkedAfter(page.get(page.size() - 1).getEntity());
          }
        });
  }

  /** These show a loss even where nothing is kept, as parked chains do. */
  private void lookForKnownWrites() {
    lowest = queue.trims().count();
    runFrom = lowest;
    List<Witness> witnesses = queue.witnesses().oldestFirst();
    Witness last = queue.trims().last();
    List<Witness> writes = new ArrayList<>(witnesses);
    writes.add(last);
    queue.witnesses().alarm().map(RestoreAlarm::getLost).ifPresent(writes::add);
    queue.witnesses().alarm().map(Witnesses::firstLostUnder).ifPresent(writes::add);
    writes.removeIf(it -> it.getEntity().isEmpty());
    links.lookFor(
        writes,
        isLacking -> {
          lostSlots = witnesses.stream().filter(isLacking).map(Witness::getSlot).toList();
          isSettled =
              queue.witnesses().alarm().filter(RestoreAlarm::getAnswered).isPresent()
                  && !witnesses.isEmpty()
                  && lostSlots.isEmpty();
          hasAllBeforeRun = runFrom == 0 || isHeld(last, isLacking);
          list();
        });
  }

  private void list() {
    ports.kept().list(queue.database().getId(), range, sinceMillis, this::listed);
  }

  private void listed(Listing listing) {
    silent.addAll(listing.silent());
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
          if (!isSettled) {
            link.take(entry).ifPresent(taken::add);
          }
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
    links.all().stream().filter(link -> link.hasTakenAny() || !link.isClosed()).forEach(this::add);
    lack.setComplete(lack.getComplete() && isComplete());
    if (links.turnToNextSlice()) {
      throughAll();
    } else {
      done.accept(
          new Outcome(
              lack.build(),
              named,
              proof,
              lostSlots,
              isSettled ? List.of() : List.copyOf(silent),
              isSettled));
    }
  }

  private void add(Link link) {
    LackingEntity entity = link.report();
    lack.setUpdates(lack.getUpdates() + entity.getUpdates())
        .setEvents(lack.getEvents() + entity.getEvents())
        .setEntities(lack.getEntities() + (entity.getUpdates() > 0 ? 1 : 0));
    if (named.size() < ENTITIES_NAMED) {
      named.add(entity);
    }
    if (proof.isEmpty() || !link.isClosed()) {
      proof =
          Optional.of(
              RestoreAlarm.newBuilder()
                  .setLost(write(entity.getEntity(), entity.getThrough()))
                  .setDatabaseToken(entity.getDatabaseToken())
                  .build());
    }
  }

  /** Nothing is known of what an earlier version has trimmed. */
  private static boolean isHeld(Witness write, Predicate<Witness> isLacking) {
    return !write.getEntity().isEmpty() && !isLacking.test(write);
  }

  private static Witness write(String entity, long token) {
    return Witness.newBuilder().setEntity(entity).setToken(token).build();
  }
}
