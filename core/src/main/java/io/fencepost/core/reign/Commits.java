package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.reign.AcceptedWrites.Write;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Chronicle;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Receipts;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.Update;
import java.util.List;

/** Takes a grant's commit into the log, and frees the lock only when it has come back out. */
final class Commits {
  private static final int MAX_COPIES = 8;

  private final Context reign;
  private final Grants grants;
  private final Previews previews;
  private final Chronicle chronicle;
  private int accepted;

  Commits(Context reign, Grants grants, Previews previews) {
    this.previews = previews;
    this.reign = reign;
    this.grants = grants;
    chronicle =
        new Chronicle(reign.state().queues().all().stream().map(ApplyQueue::database).toList());
  }

  void commit(Call call) {
    // One token allows one commit, so a grant that still stands can have no receipt yet.
    Grant grant = reign.locks().grant(call.entity(), call.request().getCommit().getToken());
    if (grant == null) {
      answerWithoutGrant(call);
    } else if (grants.isOverdue(grant)) {
      grants.expire(grant);
      answerWithoutGrant(call);
    } else if (!grant.isCommitting()) {
      consider(call, grant);
    } else if (grant.copies.size() < MAX_COPIES) {
      grant.copies.add(call.withoutParts());
    } else {
      call.fail(Failures.busy("Many copies of this commit are in flight."));
    }
  }

  /** How many are accepted and not yet replayed. */
  int begun() {
    return accepted;
  }

  private void answerWithoutGrant(Call call) {
    Receipts receipts = reign.state().receipts();
    Receipt identity = Outcomes.receiptFor(call).build();
    Receipt receipt = receipts.find(call.entity(), identity);
    if (receipt != null && Outcomes.isOfEntity(receipt, call)) {
      reign.acknowledgements().send(call, Outcomes.answerFrom(receipt, call));
    } else if (receipts.isBeyondHorizon(identity)) {
      call.fail(Outcomes.TOO_OLD);
    } else {
      reign.counts().setFencedCommits(reign.counts().getFencedCommits() + 1);
      previews.cameLate(call.entity());
      refuseForGood(call, grants.fenced(identity.getToken()));
    }
  }

  /** A commit that is merely wrong leaves the grant as it was, so its holder can put it right. */
  private void consider(Call call, Grant grant) {
    Failure flaw = call.flaw();
    if (flaw != null) {
      call.fail(flaw);
      return;
    }
    Failure cannotWait = DeliveryWatches.flawOf(call.request().getThenWaitsForList(), reign);
    if (cannotWait != null) {
      call.fail(cannotWait);
      return;
    }
    Commit commit = call.request().getCommit();
    if (commit.getUpdatesCount() > grant.tokens) {
      call.fail(Failures.ofThisCopy(Code.INVALID, "The grant has too few tokens for the updates."));
      return;
    }
    for (Update update : commit.getUpdatesList()) {
      if (isRefused(call, grant, update)) {
        return;
      }
    }
    if (chronicle.isTooLarge(call.bytes())) {
      call.fail(Chronicle.TOO_LARGE);
      return;
    }
    String history = chronicle.database();
    if (history != null && isRefused(call, grant, history)) {
      return;
    }
    List<Step> steps = new CommitSteps(grant, reign.state().queues(), chronicle).of(commit);
    steps.replaceAll(call::signed);
    if (overfillsRecord(call, grant, steps)) {
      call.fail(Outcomes.RECORD_TOO_LARGE);
    } else if (reign.proposals().isFull()) {
      call.fail(reign.proposals().whyFull());
    } else {
      accept(call, grant, steps);
    }
  }

  /** If so, the call has been answered or will be. */
  private boolean isRefused(Call call, Grant grant, Update update) {
    Failure unknown = EventTypes.refusalOf(update.getEventsList(), reign);
    if (unknown != null) {
      call.fail(unknown);
      return true;
    }
    for (Part part : update.getPartsList()) {
      Failure notAPart = chronicle.refusalOfPartFor(part.getDatabase());
      if (notAPart != null && !isDecision(call, grant, part.getDatabase())) {
        call.fail(notAPart);
        return true;
      }
      if (grant.hiddenParts.contains(part.getDatabase())) {
        call.fail(Outcomes.hiddenPart(part.getDatabase()));
        return true;
      }
      if (isRefused(call, grant, part.getDatabase())) {
        return true;
      }
    }
    for (Event event : update.getEventsList()) {
      if (isRefused(call, grant, event.getDatabase())) {
        return true;
      }
    }
    return false;
  }

  private boolean isRefused(Call call, Grant grant, String database) {
    ApplyQueue queue = reign.state().queues().open(database);
    if (queue == null) {
      call.fail(Failures.unknownDatabase(database));
      return true;
    }
    if (grant.unknownParts.contains(database)) {
      call.fail(Outcomes.unknownPart(database));
      return true;
    }
    Failure full = reign.refusalOf(queue, call.entity());
    // An operator's decision is what lets a parked entity's backlog go.
    if (full == null || isDecision(call, grant, database)) {
      return false;
    }
    grants.revoke(grant);
    refuseForGood(call, full);
    return true;
  }

  private boolean isDecision(Call call, Grant grant, String database) {
    ApplyQueue queue = reign.state().queues().named(database);
    return queue != null && queue.repairNotes().decisions(call.entity(), 0).contains(grant.token);
  }

  private boolean overfillsRecord(Call call, Grant grant, List<Step> steps) {
    if (grant.baseBytes + call.request().getSerializedSize() <= Limits.MAX_RECORD_BYTES) {
      return false;
    }
    RecordDraft record =
        new RecordDraft(grant.lock.accepted.over(reign.state().records().read(call.entity())));
    for (Step step : steps) {
      step.getPartsList().forEach(part -> record.put(step.getToken(), part));
      if (record.bytes() > Limits.MAX_RECORD_BYTES) {
        return true;
      }
    }
    return false;
  }

  /** From here on, nothing but the end of the reign can keep the write from being saved. */
  private void accept(Call call, Grant grant, List<Step> steps) {
    grants.stopLease(grant);
    if (grant.isPreview) {
      previews.used(grant);
    }
    accepted++;
    EntityLock lock = grant.lock;
    Saved saved = Saved.newBuilder().setVersion(grant.token + steps.size() - 1).build();
    lock.accepted.add(new Write(call, grant, steps, saved));
    boolean isInLog = beginTurn(lock);
    reign.locks().passOn(lock, LockTable.NO_ENTRY);
    if (isInLog && lock.grant == null && !lock.waiters.isEmpty()) {
      reign.proposals().hurry();
    }
  }

  /** A turn is one intent, saved whole or not at all. False if none can begin now. */
  private boolean beginTurn(EntityLock lock) {
    List<Write> turn = lock.accepted.beginTurn();
    if (turn.isEmpty()) {
      return false;
    }
    Intent.Builder intent =
        Intent.newBuilder().setEntity(lock.entity).setBaseVersion(turn.get(0).grant().baseVersion);
    for (Write write : turn) {
      intent.addAllSteps(write.steps());
      intent.addReceipts(Outcomes.receiptFor(write.call()).setSaved(write.saved()));
    }
    reign.proposals().add(intent.build(), entry -> saved(lock, entry), () -> leaveInDoubt(lock));
    return true;
  }

  private void saved(EntityLock lock, long entry) {
    List<Write> turn = lock.accepted.endTurn();
    accepted -= turn.size();
    for (Write write : turn) {
      reign.counts().setSavedUpdates(reign.counts().getSavedUpdates() + write.steps().size());
      reign.acknowledgements().send(write.call(), Response.newBuilder().setSaved(write.saved()));
    }
    beginTurn(lock);
    if (lock.grant == null) {
      reign.locks().passOn(lock, entry);
    }
    turn.forEach(write -> write.grant().copies.forEach(this::answerWithoutGrant));
  }

  /** Their receipts will settle them, or the lack of one. */
  private static void leaveInDoubt(EntityLock lock) {
    for (Write write : lock.accepted.all()) {
      write.call().fail(Failures.OUTCOME_UNKNOWN);
      write.grant().copies.forEach(copy -> copy.fail(Failures.OUTCOME_UNKNOWN));
    }
  }

  /** A deposed leader cannot refuse: its successor may have granted the token and saved a copy. */
  private void refuseForGood(Call call, Failure failure) {
    Call bare = call.withoutParts();
    reign.confirmations().then(bare, () -> bare.fail(failure));
  }
}
