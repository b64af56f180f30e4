package io.fencepost.cli.repair;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.RestoreAlarm;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code verify} and {@code resync} have in common. */
final class Verification {
  private static final int DIFFERS = 3;
  private static final int HELD_BACK = 4;
  private static final int LOST = 5;
  private static final SecureRandom IDS = new SecureRandom();
  private static final QueueControl RETRY_PARKED =
      QueueControl.newBuilder().setRetryParked(true).build();

  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "NAME")
  private String name;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "0",
      description = "Goes through at most N entities a second, to spare the database.")
  private int mostPerSecond;

  @Option(
      names = "--show",
      paramLabel = "N",
      defaultValue = "5",
      description = "How many entities of each kind to list. Default: ${DEFAULT-VALUE}.")
  private int mostExamples;

  @Option(names = "--json", description = "Prints the result as JSON, on one line.")
  private boolean json;

  private final RetriedUpdates retried = new RetriedUpdates();

  int verify() throws InterruptedException, ExecutionException {
    try (ComparisonCalls calls = connect();
        Sweep sweep = new Sweep(calls, name, mostPerSecond)) {
      return verify(calls, sweep, null, /* withMessages= */ false);
    }
  }

  int resync(boolean withMessages, RewindFirst rewindFirst, CompareRequest.Builder choices)
      throws InterruptedException, ExecutionException {
    try (ComparisonCalls calls = connect();
        Sweep sweep = new Sweep(calls, name, mostPerSecond)) {
      calls.requireRepairable(name);
      boolean dataWentBack = choices.getDataWentBack();
      boolean hasNoWord = !dataWentBack && !choices.getOnlyFenceLost();
      if (hasNoWord) {
        requireNoneUndecided(calls.queue(name));
      }
      long id = IDS.nextLong(1, Long.MAX_VALUE);
      sweep.beginResync(id);
      if (choices.getOnlyFenceLost()) {
        calls.control(name, QueueControl.newBuilder().setFenceWentBack(true).build());
      } else {
        rewindFirst.require(calls, name);
      }
      if (hasNoWord) {
        doubtRepeats(calls);
      }
      Tally restoring =
          new Tally(mostExamples, it -> it.getResuming() && it.getStanding() == Standing.RESTORED);
      sweep.records(choices.setRestore(true).setResync(id).build(), restoring);
      if (sweep.wentBackAgain()) {
        System.err.printf(
            "%s has lost more since this resync began, so it has stopped restoring. Rewind it, and then resync it again.%n",
            name);
        return verify(calls, sweep, restoring, withMessages);
      }
      if (dataWentBack) {
        calls.control(name, QueueControl.newBuilder().setDataWentBack(true).build());
      } else if (hasNoWord) {
        doubtRepeats(calls); // The sweep itself may have raised the alarm.
      }
      retryParked(calls); // First, or later tied updates could pass the parked ones.
      calls.control(name, QueueControl.newBuilder().setResyncEnds(id).build());
      awaitCouriers(calls, restoring);
      return verify(calls, sweep, restoring, withMessages);
    }
  }

  /** Without the operator's word it would also list updates as lost that may be there. */
  private void requireNoneUndecided(ClusterStatus.Database queue) {
    if (queue.wentBack()
        && queue.parkedChains().stream().anyMatch(it -> it.reason().equals("UNDECIDED"))) {
      throw new IllegalArgumentException(
          "Nothing was changed. %s has lost tokens, and may have taken updates that are still queued. Give --data-went-back if its data went back too, as in a restore or a fail-over. Give --only-fence-lost if it has all its data."
              .formatted(name));
    }
  }

  /** Once the tokens are repaired, nothing else would show that the fence has gone back. */
  private void doubtRepeats(ComparisonCalls calls) throws InterruptedException {
    if (!calls.alarms(name).isEmpty()) {
      calls.control(name, QueueControl.newBuilder().setTokensWentBack(true).build());
    }
  }

  /** Only once the database has answered does it show whether it takes their queued updates. */
  private void awaitCouriers(ComparisonCalls calls, Tally restoring) throws InterruptedException {
    ReconcileCalls steps = new ReconcileCalls(calls, name);
    List<ComparedEntity> outcomes =
        steps.onceDelivered(restoring.chosen(), Set.of(Reason.REJECTED));
    outcomes.forEach(it -> retried.add(it.getStoppedBy()));
    outcomes.stream()
        .filter(it -> it.getStanding() == Standing.REJECTED)
        .forEach(it -> restoring.correct(Standing.RESTORED, it));
  }

  private ComparisonCalls connect() throws InterruptedException {
    if (mostPerSecond < 0) {
      throw new IllegalArgumentException("--rate must be positive, or 0 for no cap.");
    }
    ComparisonCalls calls = new ComparisonCalls(endpoints);
    calls.requireListed(name);
    return calls;
  }

  private int verify(
      ComparisonCalls calls, Sweep sweep, @Nullable Tally restoring, boolean withMessages)
      throws InterruptedException, ExecutionException {
    boolean listsRows = !calls.isImporting(name);
    // Only an alarm from before the comparison is answered by it.
    List<RestoreAlarm> alarms = calls.alarms(name);
    Tally tally = new Tally(mostExamples, Verification::mayBeFromBackup);
    // A resync is the operator's word that no restore is under way.
    boolean asOnlooker = restoring == null;
    Future<Tally> rows = listsRows ? sweep.beginRows(asOnlooker, tally) : null;
    sweep.records(CompareRequest.newBuilder().setAsOnlooker(asOnlooker).build(), tally);
    // A courier may have parked a chain just after the retry, for an answer from before the repair.
    if (restoring != null) {
      retryParked(calls);
    }
    if (rows != null) {
      sweep.await(rows, tally);
    }
    boolean heldBack =
        restoring == null
            ? tally.count(Standing.PARKED) > 0
            : !retried.haveArrived(observer(calls));
    Losses.Summary lost = new Losses(calls, name).summary(mostExamples);
    ComparisonReport report =
        ComparisonReport.of(name, restoring, tally, heldBack, lost, listsRows, withMessages);
    System.out.print(json ? ClusterStatus.toJson(report) : report.toText());
    boolean repaired =
        restoring != null
            && tally.count(Standing.BEHIND, Standing.UNADOPTED) == 0
            && tally.chosen().isEmpty();
    if (!alarms.isEmpty() && (repaired || !report.differs())) {
      calls.control(name, QueueControl.newBuilder().addAllClearAlarms(alarms).build());
      System.err.println("The alarm that " + name + " went back in time is cleared.");
    }
    if (report.differs()) {
      return DIFFERS;
    }
    return heldBack ? HELD_BACK : lost.entities() > 0 ? LOST : ExitCode.OK;
  }

  /** An imported row has no token that could go back, so a restore only makes it different. */
  private static boolean mayBeFromBackup(ComparedEntity found) {
    return found.getStanding() == Standing.DIFFERENT && found.getDatabaseToken() == 0;
  }

  private void retryParked(ComparisonCalls calls) throws InterruptedException {
    if (calls.queue(name).parked() > 0) {
      try (ParkingCalls parking = calls.parking(name)) {
        parking.list(/* givenUp= */ false, page -> page.getParkedList().forEach(retried::add));
      }
    }
    calls.control(name, RETRY_PARKED);
  }

  private RetriedUpdates.Observer observer(ComparisonCalls calls) {
    return new RetriedUpdates.Observer() {
      @Override
      public ClusterStatus.Database queue() throws InterruptedException {
        return calls.queue(name);
      }

      @Override
      public List<ComparedEntity> look(List<String> entities) throws InterruptedException {
        return new ReconcileCalls(calls, name).look(entities);
      }
    };
  }
}
