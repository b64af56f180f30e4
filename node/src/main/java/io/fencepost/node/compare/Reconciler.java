package io.fencepost.node.compare;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.fencepost.core.compare.Expectations.Page;
import io.fencepost.core.compare.Pair;
import io.fencepost.core.compare.Reconciling;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.ReconcileRequest;
import io.fencepost.protocol.ReconcileRequest.Step;
import io.fencepost.protocol.ReconciledEntities;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Takes one step of {@code database reconcile}, for entities that have just been compared. */
final class Reconciler {
  /** With one more entity, the answer still fits the 4 MiB that a caller takes. */
  private static final int MAX_ANSWER_BYTES = 1 << 20;

  private final ReconcileRequest request;
  private final Leader leader;
  private final Database database;
  private final Executor worker;
  private final Restorer restorer;
  private final Map<String, Decision> asked;

  Reconciler(ReconcileRequest request, Leader leader, Database database, Executor worker) {
    restorer = new Restorer(leader, database, worker);
    if (request.getStep() != Step.LOOK && request.getStep() != Step.BRIDGE) {
      restorer.requireRestorable();
    }
    boolean needsShown = request.getStep() != Step.LOOK && request.getStep() != Step.FINISH;
    if (needsShown && !request.getEntitiesList().stream().allMatch(Decision::hasSeen)) {
      throw Refused.otherVersion();
    }
    asked = Maps.uniqueIndex(request.getEntitiesList(), Decision::getEntity);
    this.request = request;
    this.leader = leader;
    this.database = database;
    this.worker = worker;
  }

  /**
   * @param page the first of the request's entities
   * @param pairs those of them that have a part
   */
  CompletableFuture<ReconciledEntities> take(Page page, List<Pair> pairs) {
    Map<String, Pair> byEntity = Maps.uniqueIndex(pairs, Pair::entity);
    List<Decision> taken = new ArrayList<>();
    List<Pair> found = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < page.records() && bytes < MAX_ANSWER_BYTES; i++) {
      taken.add(request.getEntities(i));
      Pair pair = byEntity.get(request.getEntities(i).getEntity());
      if (pair != null) {
        found.add(pair);
        bytes += pair.bytes();
      }
    }
    return act(found)
        .thenApplyAsync(
            done -> {
              ReconciledEntities.Builder answer = ReconciledEntities.newBuilder();
              taken.forEach(it -> answer.addEntities(resultOf(it.getEntity(), byEntity, page)));
              return answer.build();
            },
            worker);
  }

  private CompletableFuture<?> act(List<Pair> pairs) {
    List<Pair> wanted = pairs.stream().filter(it -> it.hasAnyOf(request.getReasonsList())).toList();
    Reconciling rules = new Reconciling(database, pair -> decisionFor(pair).getSeen());
    return switch (request.getStep()) {
      case KEEP_PART -> restorer.repair(wanted, Pair::held, rules::keepPart);
      case PASS_OVER -> restorer.repair(wanted, Reconciling::belowLatestPart, rules::passOver);
      case BRIDGE -> restorer.repair(wanted, Pair::held, rules::bridge);
      case PREPARE -> prepare(wanted);
      case FINISH -> restorer.repair(pairs, Pair::held, rules::finish);
      case LOOK, UNRECOGNIZED -> CompletableFuture.allOf();
    };
  }

  /** A database takes no token below its own. */
  private CompletableFuture<?> prepare(List<Pair> wanted) {
    QueueControl.Builder notes = QueueControl.newBuilder().setDatabase(request.getDatabase());
    List<CompletableFuture<?>> steps = new ArrayList<>();
    for (Pair pair : wanted) {
      if (intendedFor(pair) > pair.held()) {
        notes.addDecisions(decisionFor(pair).toBuilder().setSeen(pair.seen()));
        pair.notePrepared();
      } else {
        steps.add(leader.ask(it -> it.outbid(pair.held())));
      }
    }
    steps.add(leader.log(notes));
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
  }

  private Decision decisionFor(Pair pair) {
    return requireNonNull(asked.get(pair.entity()));
  }

  private long intendedFor(Pair pair) {
    return decisionFor(pair).getToken();
  }

  private static ComparedEntity resultOf(String entity, Map<String, Pair> pairs, Page page) {
    Pair pair = pairs.get(entity);
    return pair != null
        ? pair.resultWithValues(page.predatesMapping())
        : ComparedEntity.newBuilder().setEntity(entity).setStanding(Standing.UNKNOWN).build();
  }
}
