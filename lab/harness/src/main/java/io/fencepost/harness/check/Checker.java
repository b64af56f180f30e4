package io.fencepost.harness.check;

import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Checks Fencepost's promises by comparing what callers were told with what the databases
 * themselves applied. No promise spans two entities, so it checks each by itself, in parallel, and
 * machines can each take a share of them.
 *
 * <p>The cluster and the stores must have started empty, and the history must hold every client.
 */
public final class Checker {
  /** The verdict, and the true backlog of each of the workload's databases. */
  public record Result(Verdict verdict, List<Backlog> backlogs) {}

  /** What one share of the entities comes to. */
  public record Partial(Verdict verdict, List<Backlog.Counts> backlogs) {}

  private final Draws draws;
  private final List<String> databases;
  private final Circumstances circumstances;
  private final List<Backlog> backlogs = new ArrayList<>();
  private final Findings findings = new Findings();
  private final LongAdder checkedUpdates = new LongAdder();
  private final LongAdder checkedOperations = new LongAdder();

  private Checker(Workload workload, Circumstances circumstances) {
    this.draws = new Draws(workload);
    this.databases = workload.databaseNames();
    this.circumstances = circumstances;
    for (int database = 0; database < databases.size(); database++) {
      backlogs.add(new Backlog(circumstances.fromMicros(), circumstances.untilMicros()));
    }
  }

  public static Result check(
      Workload workload, History history, StoreContents stores, Circumstances circumstances) {
    Partial all = checkShare(workload, new Evidence(history, stores), circumstances);
    return conclude(workload, List.of(all), circumstances);
  }

  public static Partial checkShare(
      Workload workload, Evidence evidence, Circumstances circumstances) {
    Checker checker = new Checker(workload, circumstances);
    StoreContents stores = evidence.stores();
    checker.checkEntities(workload.entities(), evidence.history(), stores);
    if (stores.foreignKey() != null) {
      checker.findings.add(Rule.NEVER_SENT, "a database has the entity " + stores.foreignKey());
    }
    checker.lagCheck().checkKeptUp(stores);
    return new Partial(checker.verdict(), checker.backlogs.stream().map(Backlog::counts).toList());
  }

  /** Adds up all the shares, and checks what only the whole can show. */
  public static Result conclude(
      Workload workload, List<Partial> shares, Circumstances circumstances) {
    Checker checker = new Checker(workload, circumstances);
    shares.forEach(checker::add);
    if (!circumstances.drained()) {
      checker.findings.add(
          Rule.NOT_DRAINED, "the apply queues stopped draining before they were empty");
    }
    checker.backlogs.forEach(Backlog::total);
    checker.lagCheck().checkReports();
    return new Result(checker.verdict(), checker.backlogs);
  }

  private void checkEntities(int entities, History history, StoreContents stores) {
    Share share = history.entityShare();
    var operations = CompletableFuture.supplyAsync(() -> history.index(entities));
    var held = CompletableFuture.supplyAsync(() -> stores.indexHeld(entities, share));
    EntityIndex applied = stores.indexApplied(entities, share);
    share
        .below(entities)
        .parallel()
        .forEach(
            entity ->
                checkEntity(
                    entity,
                    operations.join().rowsOf(entity, history::operation),
                    applied.rowsOf(entity, stores::applied),
                    held.join().rowsOf(entity, stores::held)));
  }

  private void checkEntity(
      int entity,
      List<Operation> operations,
      List<StoreContents.Applied> applied,
      List<StoreContents.Held> held) {
    if (operations.isEmpty() && applied.isEmpty() && held.isEmpty()) {
      return;
    }
    List<Write> writes = new ArrayList<>();
    for (Operation operation : operations) {
      if (operation.sentMicros() != 0) {
        writes.add(new Write(operation, draws));
      }
    }
    new DeliveryCheck(entity, databases, draws.databaseWithBeds(), findings)
        .run(writes, applied, held);
    Chain chain = new Chain(writes);
    new ViewCheck(entity, chain, draws, circumstances.skewMicros(), findings).run(operations);
    new TokenCheck(entity, circumstances.skewMicros(), findings).run(operations, writes);
    chain.writes().forEach(this::count);
    checkedOperations.add(operations.size());
  }

  private void count(Write write) {
    long acknowledgedMicros = write.acknowledgedMicros();
    if (acknowledgedMicros != 0) {
      checkedUpdates.increment();
    }
    for (int i = 0; i < write.targets.length; i++) {
      backlogs
          .get(write.targets[i])
          .add(write.operation.sentMicros(), acknowledgedMicros, write.appliedMicros[i]);
    }
  }

  private void add(Partial share) {
    findings.addAll(share.verdict());
    checkedUpdates.add(share.verdict().checkedUpdates());
    checkedOperations.add(share.verdict().checkedOperations());
    for (int database = 0; database < backlogs.size(); database++) {
      backlogs.get(database).add(share.backlogs().get(database));
    }
  }

  private LagCheck lagCheck() {
    return new LagCheck(databases, backlogs, circumstances, findings);
  }

  private Verdict verdict() {
    return findings.verdict(checkedUpdates.sum(), checkedOperations.sum());
  }
}
