package io.fencepost.node.compare;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.fencepost.core.compare.Expectations.Page;
import io.fencepost.core.compare.NextUpdate;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.ReconcileRequest;
import io.fencepost.protocol.ReconcileRequest.Step;
import io.fencepost.protocol.ReconciledEntities;
import io.fencepost.targets.SeenRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Takes one step of {@code database reconcile}, for entities that have just been compared. */
final class Reconciler {
  /** With one more entity, the answer still fits the 4 MiB that a caller takes. */
  private static final int MAX_ANSWER_BYTES = 1 << 20;

  private static final CompareRequest NO_WORD = CompareRequest.getDefaultInstance();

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
    Map<String, Pair> byEntity = Maps.uniqueIndex(pairs, it -> it.expected.entity());
    List<Decision> taken = new ArrayList<>();
    List<Pair> found = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < page.records() && bytes < MAX_ANSWER_BYTES; i++) {
      taken.add(request.getEntities(i));
      Pair pair = byEntity.get(request.getEntities(i).getEntity());
      if (pair != null) {
        found.add(pair);
        bytes += pair.expected.value().size() + pair.row.getValue().size();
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
    List<Pair> wanted =
        pairs.stream().filter(it -> request.getReasonsList().contains(it.reason())).toList();
    return switch (request.getStep()) {
      case KEEP_PART -> restorer.repair(wanted, Reconciler::held, this::keepPart);
      case PASS_OVER ->
          restorer.repair(
              wanted, it -> Math.max(held(it), it.expected.valueToken() - 1), this::passOver);
      case BRIDGE -> restorer.repair(wanted, Reconciler::held, this::bridge);
      case PREPARE -> restorer.decidable(wanted, this::intendedFor).thenCompose(this::prepare);
      case FINISH -> restorer.repair(pairs, Reconciler::held, this::finish);
      case LOOK, UNRECOGNIZED -> CompletableFuture.allOf();
    };
  }

  private Optional<Repair> keepPart(Pair pair, NextUpdate next) {
    if (pair.mayHaveRowWithoutPart()) {
      return pair.leave(Pair.NO_PART);
    }
    boolean canResume =
        (pair.is(Standing.BEHIND) || pair.is(Standing.DIFFERENT)) && next.beginsWithEvents();
    Optional<Repair> resuming =
        canResume ? Repair.resuming(pair, next, database, NO_WORD) : Optional.empty();
    return resuming.isPresent()
        ? ifShown(resuming.get())
        : restore(pair, next, /* asEvent= */ true);
  }

  /** A table gets the latest update by its value. A department's `write` may be what fails. */
  private Optional<Repair> passOver(Pair pair, NextUpdate next) {
    boolean hasEvents = next.update().filter(it -> !it.events().isEmpty()).isPresent();
    return restore(pair, next, /* asEvent= */ hasEvents || !database.getJdbc().hasStatements());
  }

  /** Where the updates before a decision are free to arrive, they are left to do so. */
  private Optional<Repair> finish(Pair pair, NextUpdate next) {
    boolean isBlocked = pair.reason() != Reason.REASON_UNSPECIFIED;
    return next.isDecision() && (isBlocked || next.before().updates() == 0)
        ? restore(pair, next, /* asEvent= */ false)
        : Optional.empty();
  }

  /** A row that is ahead of all that was committed can take nothing but a decision. */
  private Optional<Repair> restore(Pair pair, NextUpdate next, boolean asEvent) {
    return pair.is(Standing.AHEAD) && next.update().isEmpty() && pair.expected.token() <= held(pair)
        ? Optional.empty()
        : ifShown(Repair.restoring(pair, next, asEvent, database, NO_WORD));
  }

  private Optional<Repair> bridge(Pair pair, NextUpdate next) {
    boolean losesNothing = !next.isDecision() && next.before().updates() == 0;
    return next.carried().stream()
        .findFirst()
        .or(next::update)
        .filter(update -> pair.is(Standing.AHEAD) && losesNothing)
        .flatMap(update -> ifShown(Repair.bridging(pair, update)));
  }

  /** The repair, unless it would replace a value that the operator was not shown. */
  private Optional<Repair> ifShown(Repair repair) {
    Pair pair = repair.pair();
    if (decisionFor(pair).getSeen().getValueHash().equals(repair.write().getSeen().getValueHash())
        || pair.holds(repair.write().getValue())) {
      return Optional.of(repair);
    }
    pair.noteOvertaken("Someone else has changed the row since it was shown.");
    return Optional.empty();
  }

  /** A database takes no token below its own. */
  private CompletableFuture<?> prepare(List<Pair> wanted) {
    QueueControl.Builder notes = QueueControl.newBuilder().setDatabase(request.getDatabase());
    List<CompletableFuture<?>> steps = new ArrayList<>();
    for (Pair pair : wanted) {
      if (intendedFor(pair) > held(pair)) {
        notes.addDecisions(decisionFor(pair).toBuilder().setSeen(SeenRows.of(pair.row)));
        pair.notePrepared();
      } else {
        steps.add(leader.ask(it -> it.outbid(held(pair))));
      }
    }
    steps.add(leader.log(notes));
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
  }

  private Decision decisionFor(Pair pair) {
    return requireNonNull(asked.get(pair.expected.entity()));
  }

  private long intendedFor(Pair pair) {
    return decisionFor(pair).getToken();
  }

  private static long held(Pair pair) {
    return pair.row.getToken();
  }

  private static ComparedEntity resultOf(String entity, Map<String, Pair> pairs, Page page) {
    Pair pair = pairs.get(entity);
    return pair != null
        ? pair.resultWithValues(page.predatesMapping())
        : ComparedEntity.newBuilder().setEntity(entity).setStanding(Standing.UNKNOWN).build();
  }
}
