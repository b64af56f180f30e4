package io.fencepost.core.compare;

import com.google.protobuf.ByteString;
import io.fencepost.core.request.KeyTraces;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.RepairTrace;
import io.fencepost.protocol.RepairTrace.Run;
import io.fencepost.protocol.Resumption;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What puts one entity's row right. It runs no event and delivers no queued update.
 *
 * @param write sets the state that the chain goes on from, and holds only for the row that was read
 * @param resumption tells the courier how to go on from there
 * @param value what the write, or else the first queued part, leaves in the row
 * @param losses acknowledged updates that the database will never get once it has taken the write
 * @param skipsDeletion whether it brings a deletion's token without running the department's {@code
 *     delete}, which need not be right for an entity that the database does not have
 */
public record Repair(
    Pair pair,
    Optional<Write> write,
    Optional<Resumption> resumption,
    ByteString value,
    List<Loss> losses,
    boolean skipsDeletion) {
  /** A database reads an entity's runs one after another, so more are told as one. */
  private static final int MOST_RUNS = 8;

  /**
   * The note, if it must be logged before the write, since the write lets the chain go on. Past a
   * foreign token only the note does that, and so it comes afterwards.
   */
  public Optional<Resumption> resumptionBeforeWrite() {
    return resumption.filter(note -> write.isPresent() && note.getFollows() > pair.held());
  }

  /** The same, but it tells the database if it goes past updates that the database has not had. */
  public Repair traced(KeyTraces keys) {
    if (losses.isEmpty() && pair.held() >= pair.expected.confirmed()) {
      return this;
    }
    RepairTrace.Builder trace = RepairTrace.newBuilder().setAnyKey(keys.ofAnyKey(pair.entity()));
    long carrier = write.map(Write::getToken).orElseGet(() -> resumption.orElseThrow().getToken());
    List<Run> passedOver = new ArrayList<>();
    for (Loss loss : losses) {
      long after = Math.max(loss.getAfter(), pair.held());
      Run.Builder run = Run.newBuilder().setAfter(after).setThrough(loss.getThrough());
      if (after >= loss.getThrough()) {
        continue;
      } else if (loss.getCause() == Loss.Cause.WENT_BACK) {
        trace.addLost(run.setUnsure(loss.getUnsure()));
      } else {
        // A cluster that has forgotten the repair may yet deliver what lies beyond its write.
        run.setUnsure(loss.getUnsure() || loss.getThrough() > carrier);
        passedOver.add(run.setPassedOver(true).setPartly(loss.getPartly()).build());
      }
    }
    trace.addAllLost(passedOver.size() > MOST_RUNS ? List.of(spanning(passedOver)) : passedOver);
    return new Repair(
        pair,
        write.map(it -> it.toBuilder().setRepairTrace(trace).build()),
        resumption.map(it -> write.isPresent() ? it : it.toBuilder().setTrace(trace).build()),
        value,
        losses,
        skipsDeletion);
  }

  private static Run spanning(List<Run> runs) {
    return Run.newBuilder()
        .setAfter(runs.stream().mapToLong(Run::getAfter).min().orElseThrow())
        .setThrough(runs.stream().mapToLong(Run::getThrough).max().orElseThrow())
        .setPassedOver(true)
        .setUnsure(true)
        .build();
  }

  /** Whether the note makes those updates void, whatever becomes of the write. */
  public boolean isVoid(Loss loss) {
    return resumption.filter(note -> loss.getThrough() >= note.getToken()).isPresent();
  }
}
