package io.fencepost.core.reign;

import io.fencepost.core.Call;
import io.fencepost.core.Failures;
import io.fencepost.core.Json;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Receipts;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.Update;
import java.util.HashMap;
import java.util.Map;

/** Takes a grant's commit into the log, and frees the lock only when it has come back out. */
final class Commits {
  private static final int MAX_COPIES = 8;

  private final Context reign;
  private final Grants grants;
  private int inLog;

  Commits(Context reign, Grants grants) {
    this.reign = reign;
    this.grants = grants;
  }

  void commit(Call call) {
    // One token allows one commit, so a grant that still stands can have no receipt yet.
    Grant grant = reign.locks().grant(call.entity(), call.request().getCommit().getToken());
    if (grant == null) {
      answerWithoutGrant(call);
    } else if (!grant.isCommitting()) {
      consider(call, grant);
    } else if (grant.copies.size() < MAX_COPIES) {
      grant.copies.add(call);
    } else {
      call.fail(Failures.busy("Many copies of this commit are in flight."));
    }
  }

  /** How many are accepted and not yet replayed. */
  int begun() {
    return inLog;
  }

  private void answerWithoutGrant(Call call) {
    Receipts receipts = reign.state().receipts();
    Receipt identity = Outcomes.receiptFor(call).build();
    Receipt receipt = receipts.find(call.entity(), identity);
    if (receipt != null && Outcomes.isOfEntity(receipt, call)) {
      call.answer(Outcomes.answerFrom(receipt, call));
    } else if (receipts.isBeyondHorizon(identity)) {
      call.fail(Outcomes.TOO_OLD);
    } else {
      reign.counts().setFencedCommits(reign.counts().getFencedCommits() + 1);
      refuseForGood(call, grants.fenced(identity.getToken()));
    }
  }

  /** A commit that is merely wrong leaves the grant as it was, so its holder can put it right. */
  private void consider(Call call, Grant grant) {
    Commit commit = call.request().getCommit();
    if (commit.getUpdatesCount() > grant.tokens) {
      call.fail(Failures.ofThisCopy(Code.INVALID, "The grant has too few tokens for the updates."));
      return;
    }
    Intent.Builder intent =
        Intent.newBuilder().setEntity(call.entity()).setBaseVersion(grant.baseVersion);
    Map<Integer, Long> written = new HashMap<>();
    for (Update update : commit.getUpdatesList()) {
      Step.Builder step = Step.newBuilder().setToken(grant.token + intent.getStepsCount());
      for (Part part : update.getPartsList()) {
        ApplyQueue queue = reign.state().queues().open(part.getDatabase());
        if (queue == null) {
          call.fail(Failures.unknownDatabase(part.getDatabase()));
          return;
        }
        if (reign.budgets().isFull(queue)) {
          grants.revoke(grant);
          refuseForGood(call, Budgets.full(queue));
          return;
        }
        int database = queue.database().getId();
        Long previous = written.put(database, step.getToken());
        step.addParts(
            StepPart.newBuilder()
                .setDatabase(database)
                .setPrevious(previous == null ? grant.baseTokens.of(database) : previous)
                .setValue(Json.orDeletion(part.getValue())));
      }
      intent.addSteps(step);
    }
    if (overfillsRecord(call, grant, intent)) {
      call.fail(Outcomes.RECORD_TOO_LARGE);
    } else if (reign.proposals().isFull()) {
      call.fail(reign.proposals().whyFull());
    } else {
      accept(call, grant, intent);
    }
  }

  private boolean overfillsRecord(Call call, Grant grant, Intent.Builder intent) {
    if (grant.baseBytes + call.request().getSerializedSize() <= Limits.MAX_RECORD_BYTES) {
      return false;
    }
    RecordDraft record = new RecordDraft(reign.state().records().read(call.entity()));
    for (Step step : intent.getStepsList()) {
      step.getPartsList().forEach(part -> record.put(step.getToken(), part));
      if (record.bytes() > Limits.MAX_RECORD_BYTES) {
        return true;
      }
    }
    return false;
  }

  private void accept(Call call, Grant grant, Intent.Builder intent) {
    grants.stopLease(grant);
    inLog++;
    int updates = intent.getStepsCount();
    Saved saved = Saved.newBuilder().setVersion(grant.token + updates - 1).build();
    intent.addReceipts(Outcomes.receiptFor(call).setSaved(saved));
    reign
        .proposals()
        .add(
            intent.build(),
            entry -> {
              inLog--;
              reign.counts().setSavedUpdates(reign.counts().getSavedUpdates() + updates);
              call.answer(Response.newBuilder().setSaved(saved));
              reign.locks().passOn(grant.lock, entry);
              grant.copies.forEach(this::answerWithoutGrant);
            },
            () -> {
              call.fail(Failures.OUTCOME_UNKNOWN);
              grant.copies.forEach(copy -> copy.fail(Failures.OUTCOME_UNKNOWN));
            });
    if (!grant.lock.waiters.isEmpty()) {
      reign.proposals().hurry();
    }
  }

  /** A deposed leader cannot refuse: its successor may have granted the token and saved a copy. */
  private void refuseForGood(Call call, Failure failure) {
    reign.confirmations().then(call, () -> call.fail(failure));
  }
}
