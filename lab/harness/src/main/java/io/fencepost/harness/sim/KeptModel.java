package io.fencepost.harness.sim;

import io.fencepost.core.port.KeptUpdates;
import io.fencepost.core.state.ReplicaView;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.Standing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The confirmed updates that the replicas keep. They go with a replica's disk, or expire. */
final class KeptModel {
  private static final long REVIEW_MICROS = 1_000 * World.MILLISECOND;

  /**
   * @param ages by each holder, for how long it has since seen the database take writes
   */
  private record Copies(KeptEntries entries, Map<Node, Long> ages) {
    Set<Node> holders() {
      return ages.keySet();
    }

    boolean canBeRead() {
      return holders().stream().anyMatch(Node::isUp);
    }
  }

  /** Only a run with rewinds needs them. */
  boolean isOn;

  /** The share of the blocks that a replica has no room for. */
  double gaps;

  private final World world;
  private final Map<KeptBlock, Copies> blocks = new LinkedHashMap<>();
  private final Map<Node, Long> logMillis = new LinkedHashMap<>();

  KeptModel(World world) {
    this.world = world;
  }

  /** From now on. Each replica goes by its own log alone, and only while that moves. */
  void expireAfter(long windowMicros) {
    Map<Node, ReplicaView> views = new LinkedHashMap<>();
    blocks.values().stream()
        .flatMap(copies -> copies.holders().stream())
        .filter(Node::isUp)
        .forEach(node -> views.computeIfAbsent(node, it -> it.shard().view()));
    views.forEach(
        (node, view) -> {
          Long before = logMillis.put(node, view.timeMillis());
          if (before != null && before < view.timeMillis()) {
            age(node, view, windowMicros);
          }
        });
    world.after(REVIEW_MICROS, () -> expireAfter(windowMicros));
  }

  private void age(Node node, ReplicaView view, long windowMicros) {
    blocks.forEach(
        (block, copies) -> {
          if (view.standings().get(block.getDatabase()) == Standing.STANDING_TAKES_WRITES) {
            copies.ages().computeIfPresent(node, (holder, age) -> age + REVIEW_MICROS);
            copies.ages().values().removeIf(age -> age > windowMicros);
          }
        });
  }

  void lostDisk(Node node) {
    blocks.values().forEach(copies -> copies.holders().removeIf(node::equals));
  }

  KeptUpdates portOf(Node node) {
    return new KeptUpdates() {
      @Override
      public boolean hasRoom() {
        return isOn && !world.chance(gaps);
      }

      @Override
      public void keep(KeptBlock block, long bytes, Trimmed trimmed) {
        KeptEntries own = trimmed.entries();
        Copies copies =
            blocks.computeIfAbsent(block, first -> new Copies(own, new LinkedHashMap<>()));
        Rule.SAME_STATE.require(
            own.getEntriesCount() == block.getCount() && own.equals(copies.entries()),
            "%s keeps other updates than it has trimmed",
            node);
        copies.ages().put(node, 0L);
      }

      @Override
      public void list(int database, HashRange range, long sinceMillis, Consumer<Listing> listed) {
        Listing listing = listingOf(database, range);
        node.later(world.delay(5 * World.MILLISECOND), () -> listed.accept(listing));
      }

      @Override
      public void read(List<Listed> wanted, Consumer<List<KeptEntries>> read) {
        List<KeptEntries> found = wanted.stream().map(it -> entriesOf(it.block())).toList();
        node.later(world.delay(5 * World.MILLISECOND), () -> read.accept(found));
      }
    };
  }

  private KeptUpdates.Listing listingOf(int database, HashRange range) {
    List<KeptUpdates.Listed> listed = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    blocks.forEach(
        (block, copies) -> {
          if (block.getDatabase() != database
              || block.getRange().getUntil() <= range.getFrom()
              || range.getUntil() <= block.getRange().getFrom()) {
            return;
          }
          if (copies.canBeRead()) {
            listed.add(new KeptUpdates.Listed(block, List.of()));
          } else {
            copies.holders().forEach(holder -> silent.add(holder.toString()));
          }
        });
    return new KeptUpdates.Listing(listed, silent);
  }

  private KeptEntries entriesOf(KeptBlock block) {
    Copies copies = blocks.get(block);
    return copies != null && copies.canBeRead()
        ? copies.entries()
        : KeptEntries.getDefaultInstance();
  }
}
