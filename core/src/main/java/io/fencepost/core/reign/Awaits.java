package io.fencepost.core.reign;

import static java.util.Objects.requireNonNull;

import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Fates.Span;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.Restored;
import io.fencepost.protocol.Await;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.DeliveryReport;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Response;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells callers what has become of a saved update. A majority confirms the leader first, as for a
 * read, since a deposed one may not know that the update was given up or lost.
 */
final class Awaits {
  private static final Failure PREDATES_LEAP =
      Failures.ofThisCopy(
          Code.TOO_OLD,
          "The update is from before a restore from a backup, an override or a take-over, so it is unknown what became of it. Look in the database to find out.");

  private final Context reign;
  private final DeliveryWatches watches;

  private final class Watch extends DeliveryWatch {
    Watch(Call call, Map<ApplyQueue, Span> updates) {
      super(watches, call, updates);
    }

    @Override
    void looked() {
      if (arrivals().stream().noneMatch(Arrival::isOnItsWay)) {
        watches.stop(this);
        answer();
      }
    }

    @Override
    void timedOut() {
      answer();
    }

    @Override
    boolean heeds(ApplyQueue queue, QueueEntry oldest) {
      return requireNonNull(updates.get(queue)).most() < oldest.token();
    }

    private void answer() {
      DeliveryReport.Builder report = DeliveryReport.newBuilder();
      arrivals().forEach(arrival -> report.addDatabases(arrival.report()));
      Runnable send = () -> call.answer(Response.newBuilder().setDeliveries(report));
      if (hasSeenRow()) {
        // The token that the database showed could be from a successor's repair.
        reign.confirmations().then(call, send);
      } else {
        send.run();
      }
    }
  }

  Awaits(Context reign, DeliveryWatches watches) {
    this.reign = reign;
    this.watches = watches;
  }

  void await(Call call) {
    reign
        .confirmations()
        .thenWithRecord(call, record -> begin(call, record), () -> call.fail(LockTable.GONE));
  }

  private void begin(Call call, Shown record) {
    Await await = call.request().getAwait();
    long version = await.getVersion();
    Failure refusal = watches.refusalOf(await.getWaitForList());
    if (refusal != null) {
      call.fail(refusal);
      return;
    }
    if (mayHaveBeenLost(version, record.record().getVersion()) && !isNotedAsMissing(call)) {
      call.fail(PREDATES_LEAP);
      return;
    }
    if (version > record.record().getVersion()) {
      call.fail(
          invalid(
              "The entity has no update with so high a version. Send the one that the write's answer gave you."));
      return;
    }
    Map<ApplyQueue, Span> updates = new LinkedHashMap<>();
    for (String database : await.getWaitForList()) {
      ApplyQueue queue = watches.queueOf(database);
      if (version > 0 && !queue.existedAt(version)) {
        call.fail(invalid("'" + database + "' was added after that update, and so never gets it."));
        return;
      }
      updates.put(queue, Span.of(version, record.tokens().of(queue.database().getId())));
    }
    watches.begin(new Watch(call, updates), Limits.waitMillisOf(call.request()));
  }

  /** Only a record that has had no update since the leap shows which updates the log has kept. */
  private boolean mayHaveBeenLost(long version, long latest) {
    return version > 0
        && predatesLeap(version)
        && (version > latest || !predatesLeap(latest) || Restored.leapLiesBetween(version, latest));
  }

  /** A loss that the log has kept is as certain after a leap as it was before. */
  private boolean isNotedAsMissing(Call call) {
    Await await = call.request().getAwait();
    return await.getWaitForList().stream()
        .map(database -> watches.queueOf(database).fates())
        .allMatch(fates -> fates.isNotedAsMissing(call.entity(), await.getVersion()));
  }

  /** Tokens leap only over a past that this log may lack. */
  private boolean predatesLeap(long token) {
    return reign.state().receipts().predatesRestore(token)
        || Restored.leapLiesBetween(token, reign.state().firstTokenOfReign());
  }

  private static Failure invalid(String detail) {
    return Failures.ofThisCopy(Code.INVALID, detail);
  }
}
