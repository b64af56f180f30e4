package io.fencepost.harness.sim;

import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.Write;
import io.fencepost.targets.MarkRule;
import java.util.ArrayList;
import java.util.List;

/** One database's marks. A child's log goes on from its parent's here, so their indexes compare. */
final class KeptMarks {
  private final World world;
  private final List<List<ShardMark>> backups = new ArrayList<>();
  private final List<ShardMark> everHeld = new ArrayList<>();
  private List<ShardMark> held = List.of();

  KeptMarks(World world) {
    this.world = world;
  }

  List<ShardMark> change(MarkChange change) {
    backups.add(held);
    held = List.copyOf(MarkRule.after(held, List.of(change)).values());
    ShardMark next = change.getNext();
    if (held.contains(next)) {
      everHeld.removeIf(
          it -> it.getRange().equals(next.getRange()) && it.getIndex() <= next.getIndex());
      everHeld.add(next);
    } else if (held.stream()
        .anyMatch(it -> it.getShard() == next.getShard() && it.getTerm() > next.getTerm())) {
      world.saw(Sighting.SUCCESSORS_MARK_MET);
    }
    return change.hasSeen()
        ? held.stream().filter(it -> it.getShard() == next.getShard()).toList()
        : held;
  }

  void goBackInTime() {
    held = backups.isEmpty() ? held : world.pick(backups);
  }

  /** The write was committed in the entry that brought the log to that size. */
  void checkCovers(Write write, int logSize) {
    long hash = KeyHash.of(write.getEntity());
    Rule.MARKS.require(
        everHeld.stream()
            .anyMatch(it -> KeyHash.contains(it.getRange(), hash) && it.getIndex() >= logSize),
        "update %d was offered before a mark covered it",
        write.getToken());
  }
}
