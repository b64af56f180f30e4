package io.fencepost.harness.traffic;

import com.google.common.primitives.Ints;
import io.fencepost.client.EntityRecord;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.workload.Chart;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Stay;
import io.fencepost.harness.workload.TrafficStream.Op;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a history valid under a unique bed and a foreign key to the mother. A bed is given out
 * again only once the update that left it was acknowledged, and a mother is a patient whose first
 * {@link Chart} was. Both come as soon as that allows, from any client, so that a database which
 * takes the updates in another order refuses them. All of a machine's clients share one. Safe for
 * any thread.
 */
final class Beds {
  private static final double NEWBORN_SHARE = 0.05;

  /**
   * What one run of an update's function does to a patient.
   *
   * @param from null if the database has no such patient yet
   */
  record Move(int entity, @Nullable Stay from, Stay to) {}

  private final IntArrayFIFOQueue free = new IntArrayFIFOQueue();
  private final IntList admitted = new IntArrayList();
  private final Share share;
  private int unusedBeds;

  /** Each load machine has its own share of the beds that nobody has had yet. */
  Beds(Share share) {
    this.share = share;
  }

  /** Records the stay that a run will write. Null if it writes none. */
  @Nullable Move plan(Caller.Shared shared, Operation run, EntityRecord record) {
    Draws draws = shared.draws();
    int ward = draws.databaseWithBeds();
    if (ward < 0
        || run.op() != Op.UPDATE
        || !Ints.contains(draws.targets(run.id(), run.entity()), ward)) {
      return null;
    }
    Stay from = record.partBytes(shared.databases().get(ward)).map(Chart::stayIn).orElse(null);
    Move move = plan(draws, run.id(), run.entity(), from);
    run.recordStay(move.to());
    return move;
  }

  /**
   * Patient N is admitted to bed N. The bed of a move that is never acknowledged stays out of use,
   * since the patient may be in it.
   */
  Move plan(Draws draws, long id, int entity, @Nullable Stay from) {
    SplittableRandom random = draws.forStay(id);
    if (from == null) {
      int mother = random.nextDouble() < NEWBORN_SHARE ? lastAdmitted() : Stay.NONE;
      return new Move(entity, null, new Stay(entity, mother));
    }
    int bed = random.nextDouble() < Stay.MOVING_SHARE ? takeBed(draws.entities()) : from.bed();
    int mother = random.nextDouble() < Stay.NEW_MOTHER_SHARE ? anyAdmitted(random) : from.mother();
    return new Move(entity, from, new Stay(bed, mother));
  }

  void acknowledged(@Nullable Move move) {
    if (move == null) {
      return;
    }
    if (move.from() == null) {
      admit(move.entity());
    } else if (move.from().bed() != move.to().bed()) {
      release(move.from().bed());
    }
  }

  private synchronized int takeBed(int entities) {
    return free.isEmpty()
        ? entities + share.index() + share.count() * unusedBeds++
        : free.dequeueInt();
  }

  private synchronized void release(int bed) {
    free.enqueue(bed);
  }

  private synchronized void admit(int entity) {
    admitted.add(entity);
  }

  private synchronized int lastAdmitted() {
    return admitted.isEmpty() ? Stay.NONE : admitted.getInt(admitted.size() - 1);
  }

  private synchronized int anyAdmitted(SplittableRandom random) {
    return admitted.isEmpty() ? Stay.NONE : admitted.getInt(random.nextInt(admitted.size()));
  }
}
