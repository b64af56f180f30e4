package io.fencepost.core.patch;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Chronicle;
import io.fencepost.core.request.PartCheck;
import io.fencepost.core.request.StepEvents;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.core.state.Restored;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.PartNames;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs waiting patches back to back on one record. Each sees what the earlier ones made, and one
 * that fails leaves no trace. It touches nothing shared, so a worker can run it.
 */
public final class PatchTurn {
  /** A small patch can rewrite a large part, so a turn may end before all have run. */
  private static final int FULL_TURN_BYTES = 1 << 20;

  /** A few milliseconds at worst. */
  private static final int CHEAP_PATCH_BYTES = 128 << 10;

  private static final int CHEAP_TURN_BYTES = 1 << 20;

  /**
   * The update that a patch made and the answer for its caller, or else why it was refused. One
   * that only tests has a step without parts, which is no update.
   */
  public record Result(Step step, Saved saved, @Nullable Failure refused) {
    static Result refused(Code code, String detail) {
      return new Result(
          Step.getDefaultInstance(), Saved.getDefaultInstance(), Failures.forGood(code, detail));
    }
  }

  private static final Result TOO_LARGE =
      Result.refused(Code.TOO_LARGE, "The patch would make the record larger than 8 MiB.");

  private final Map<String, Integer> databaseIds;
  private final PartCheck check;
  private final Chronicle chronicle;
  private final RecordDraft record;
  private final long baseVersion;
  private final List<Result> results = new ArrayList<>();
  private long bytes;
  private long effortBytes;

  private PatchTurn(
      StoredRecord base, Map<String, Integer> databaseIds, PartCheck check, Chronicle chronicle) {
    this.check = check;
    this.chronicle = chronicle;
    this.databaseIds = databaseIds;
    record = new RecordDraft(base);
    baseVersion = base.getVersion();
  }

  /** The n-th patch gets the token {@code firstToken + n}. */
  public static PatchTurn run(
      StoredRecord base,
      List<Patch> patches,
      long firstToken,
      Map<String, Integer> databaseIds,
      PartCheck check,
      Chronicle chronicle) {
    PatchTurn turn = new PatchTurn(base, databaseIds, check, chronicle);
    for (int n = 0; n < patches.size() && !turn.isFull(Effort.MAX_BYTES); n++) {
      Effort effort = new Effort(Effort.MAX_BYTES);
      turn.results.add(turn.apply(patches.get(n), firstToken + n, effort));
      turn.effortBytes += effort.bytes();
    }
    return turn;
  }

  /** The same, but it ends before the first patch that is costly, and so may have no result. */
  public static PatchTurn runWhileCheap(
      StoredRecord base,
      List<Patch> patches,
      long firstToken,
      Map<String, Integer> databaseIds,
      PartCheck check,
      Chronicle chronicle) {
    PatchTurn turn = new PatchTurn(base, databaseIds, check, chronicle);
    for (int n = 0; n < patches.size() && !turn.isFull(CHEAP_TURN_BYTES); n++) {
      Effort effort = new Effort(CHEAP_PATCH_BYTES - patches.get(n).getSerializedSize());
      Result result = turn.apply(patches.get(n), firstToken + n, effort);
      if (result.refused() != null && effort.isSpent()) {
        break;
      }
      turn.results.add(result);
      turn.effortBytes += effort.bytes();
    }
    return turn;
  }

  public boolean hasCurrentPart(Database database) {
    return record.hasPart(database.getId())
        && !Restored.mayBeAhead(database, record.token(database.getId()));
  }

  public long baseVersion() {
    return baseVersion;
  }

  /** One for each patch that ran, and none left out in between. */
  public List<Result> results() {
    return results;
  }

  /** The names of the databases whose parts the n-th patch has written. None if it did not run. */
  public List<String> partsWrittenBy(int n) {
    List<Integer> written =
        results.stream()
            .skip(n)
            .limit(1)
            .flatMap(it -> it.step().getPartsList().stream())
            .filter(it -> !it.getKeepsValue())
            .map(StepPart::getDatabase)
            .toList();
    return Maps.filterValues(databaseIds, written::contains).keySet().stream().sorted().toList();
  }

  /** Of the parts that it made, and the events. */
  public long bytes() {
    return bytes;
  }

  private boolean isFull(long mostEffortBytes) {
    return bytes >= FULL_TURN_BYTES || effortBytes >= mostEffortBytes;
  }

  private StepPart.Builder link(int database) {
    return StepPart.newBuilder()
        .setDatabase(database)
        .setFirst(record.value(database).isEmpty())
        .setPrevious(record.token(database));
  }

  private Result apply(Patch patch, long token, Effort effort) {
    List<Integer> deleted = patch.getDeletesAll() ? databasesWithParts() : List.of();
    // A deletion that finds nothing may be a repeat, whose first copy has raised the version.
    boolean isDone = patch.getDeletesAll() && deleted.isEmpty() && record.version() > 0;
    if (patch.hasIfVersion() && patch.getIfVersion() != record.version() && !isDone) {
      return Result.refused(
          Code.PRECONDITION_FAILED,
          "The entity's version was " + record.version() + ". Read it again, and decide anew.");
    }
    Step.Builder step = Step.newBuilder().setToken(token);
    Saved.Builder saved = Saved.newBuilder();
    long recordBytes = record.bytes();
    long stepBytes = 0;
    deleted.forEach(database -> step.addParts(link(database)));
    for (Part part : patch.getPartsList()) {
      int database = databaseIds.getOrDefault(part.getDatabase(), 0);
      ByteString before = record.value(database);
      ByteString after;
      try {
        after = PartPatcher.apply(part.getValue(), before, effort);
        if (Operations.onlyTest(part.getValue())) {
          continue;
        }
      } catch (PatchRefused refused) {
        return Result.refused(refused.code(), refused.detailFor(part.getDatabase()));
      }
      Optional<String> objection = check.objectionTo(part.getDatabase(), after);
      if (objection.isPresent()) {
        return Result.refused(Code.INVALID, objection.get());
      }
      recordBytes += after.size() - before.size();
      stepBytes += after.size();
      if (stepBytes > Limits.MAX_RECORD_BYTES) {
        return TOO_LARGE;
      }
      step.addParts(link(database).setValue(after));
      if (patch.getReturnParts() && !patch.hasOnly()) {
        saved.addParts(Part.newBuilder().setDatabase(part.getDatabase()).setValue(after));
      }
    }
    if (recordBytes > Limits.MAX_RECORD_BYTES) {
      return TOO_LARGE;
    }
    for (Event event : patch.getEventsList()) {
      int database = databaseIds.getOrDefault(event.getDatabase(), 0);
      StepEvents.add(step, database, event, () -> link(database));
      stepBytes += event.getSerializedSize();
    }
    if (chronicle.isTooLarge(stepBytes)) {
      return Result.refused(Code.TOO_LARGE, Chronicle.TOO_LARGE.getDetail());
    }
    stepBytes += chronicle.addTo(step, this::link);
    step.getPartsList().forEach(part -> record.put(token, part));
    bytes += stepBytes;
    if (patch.hasOnly()) {
      addWanted(patch.getOnly(), saved);
    }
    return new Result(
        step.getPartsCount() == 0 ? Step.getDefaultInstance() : step.build(),
        saved.setVersion(record.version()).build(),
        null);
  }

  private List<Integer> databasesWithParts() {
    return databaseIds.values().stream()
        .filter(it -> !record.value(it).isEmpty())
        .sorted()
        .toList();
  }

  private void addWanted(PartNames only, Saved.Builder saved) {
    saved.setOnly(only);
    for (String database : only.getDatabasesList()) {
      ByteString value = record.value(databaseIds.getOrDefault(database, 0));
      if (!value.isEmpty()) {
        saved.addParts(Part.newBuilder().setDatabase(database).setValue(value));
        bytes += value.size();
      }
    }
  }
}
