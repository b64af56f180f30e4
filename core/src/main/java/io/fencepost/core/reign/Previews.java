package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.reign.ReadAhead.Wanted;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Lets a caller work ahead of its turn. A preview is the newest record, with the writes that are
 * accepted and not yet durable, and a token that is earmarked for the caller's commit. No majority
 * confirms it, so it proves nothing. But an entity has one open at most, and its commit is accepted
 * only while it is open, so that commit is saved only if the very record that it saw was saved.
 */
final class Previews implements Turns {
  /** While others wait, a preview stays open for this many times as long as previews usually do. */
  private static final int TURNAROUNDS_TO_LAPSE = 8;

  private static final int MAX_DOUBLINGS = 6;

  private static final int MAX_READS_IN_FLIGHT = 2;

  private final Context reign;
  private final Grants grants;
  private final ReadAhead readAhead;
  private final List<List<Wanted>> beingRead = new ArrayList<>();
  private final Queue<Wanted> gathered = new ArrayDeque<>();
  private List<Wanted> toRead = new ArrayList<>();
  private int begun;
  private double turnaroundNanos;

  Previews(Context reign, Grants grants, ReadAhead readAhead) {
    this.reign = reign;
    this.grants = grants;
    this.readAhead = readAhead;
  }

  /**
   * A leader that may be cut off could only put more writes in doubt. Safety does not rest on it.
   */
  boolean suit(Waiter waiter) {
    return waiter.call.request().getLock().getAhead()
        && !reign.settings().lockFirst()
        && reign.proposals().committedLately();
  }

  @Override
  public boolean worksAhead() {
    return true;
  }

  @Override
  public void begin(EntityLock lock, Waiter waiter, boolean confirmed) {
    if (waiter.patience != null) {
      // Its predecessor has only just read the record, so it is in memory.
      StoredRecord newest = lock.accepted.over(readAhead.recordFor(waiter.call));
      offer(lock, waiter, readAhead.show(waiter.call, newest));
    } else {
      begun++;
      gathered.add(
          new Wanted(
              waiter.call,
              record -> offer(lock, waiter, record),
              () -> grants.passOver(lock, waiter)));
    }
  }

  @Override
  public void timedOut(Waiter waiter) {
    grants.timedOut(waiter);
  }

  /** How many wait for their records. */
  int begun() {
    return begun;
  }

  /**
   * Of all that one tick has gathered, it answers what is in memory, and gives a worker the rest.
   */
  void flush() {
    for (Wanted wanted; (wanted = gathered.poll()) != null; ) {
      Shown record = readAhead.readIfInMemory(wanted.call());
      if (record == null) {
        toRead.add(wanted);
      } else {
        begun--;
        wanted.then().accept(record);
      }
    }
    if (toRead.isEmpty() || beingRead.size() >= MAX_READS_IN_FLIGHT) {
      return;
    }
    List<Wanted> batch = toRead;
    toRead = new ArrayList<>();
    beingRead.add(batch);
    readAhead.start(
        batch,
        handOut -> {
          beingRead.removeIf(other -> other == batch);
          begun -= batch.size();
          handOut.run();
        });
  }

  void end() {
    toRead.addAll(gathered);
    beingRead.add(toRead);
    beingRead.forEach(batch -> batch.forEach(wanted -> wanted.call().fail(Failures.NOT_LEADER)));
  }

  /** Its commit has been accepted. */
  void used(Grant preview) {
    double millis = ageNanos(preview) / 1e6;
    turnaroundNanos += (ageNanos(preview) - turnaroundNanos) / 256;
    if (preview.lock.lapseDoublings > 0 && 4 * millis < lapseMillis(preview.lock)) {
      preview.lock.lapseDoublings--;
    }
  }

  /**
   * A commit has come after its turn, so its caller was slow and not frozen. If most of an entity's
   * callers are, lapses would only take the time that their reruns need.
   */
  void cameLate(String entity) {
    EntityLock lock = reign.locks().lockOf(entity);
    if (lock != null) {
      lock.hadLateCommit = true;
    }
  }

  /** Alone, a preview lasts as a grant does. One that others wait behind must be used soon. */
  void waitedFor(Grant preview) {
    if (!preview.isWaitedFor) {
      preview.isWaitedFor = true;
      lapseWhenDue(preview);
    }
  }

  private void offer(EntityLock lock, Waiter waiter, Shown record) {
    if (lock.hadLateCommit) {
      lock.hadLateCommit = false;
      lock.lapseDoublings = Math.min(lock.lapseDoublings + 1, MAX_DOUBLINGS);
    }
    Grant preview = grants.offer(lock, waiter, record, /* isPreview= */ true);
    if (preview != null && !lock.waiters.isEmpty()) {
      waitedFor(preview);
    }
  }

  private void lapseWhenDue(Grant preview) {
    reign.timers().after(Math.max(0, millisLeft(preview)), () -> lapse(preview));
  }

  private void lapse(Grant preview) {
    if (preview.lock.grant != preview) {
      return;
    }
    if (reign.locks().peek(preview.lock) == null) {
      preview.isWaitedFor = false;
    } else if (millisLeft(preview) > 0) {
      lapseWhenDue(preview);
    } else {
      reign.counts().setLapsedPreviews(reign.counts().getLapsedPreviews() + 1);
      grants.revoke(preview);
    }
  }

  private long millisLeft(Grant preview) {
    return (long) Math.ceil(lapseMillis(preview.lock) - ageNanos(preview) / 1e6);
  }

  private double lapseMillis(EntityLock lock) {
    double usualMillis =
        Math.max(Limits.LEAST_PREVIEW_MILLIS, TURNAROUNDS_TO_LAPSE * turnaroundNanos / 1e6);
    return usualMillis * (1 << lock.lapseDoublings);
  }

  private long ageNanos(Grant preview) {
    return reign.ports().nanoClock().getAsLong() - preview.grantedNanos;
  }
}
