package io.fencepost.node.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.routing.Router;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.BeginHistoryRequest;
import io.fencepost.protocol.BeginHistoryResponse;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.Origin;
import io.fencepost.protocol.ReportRequest;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.protocol.SealRequest;
import io.fencepost.protocol.SealResponse;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/**
 * Conducts one override, on a thread that may wait: it has the nodes seal the groups that have no
 * leader, draws up a charter from their copies, and hands that out.
 *
 * <p>It keeps nothing. If it stops before any node has the charter, the groups stay sealed, and the
 * next override begins from the same copies. Afterwards gossip finishes its work.
 */
public final class Conductor {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(100);

  /** Only so that a group between two leaders is spared a copy. */
  private static final Duration ELECTION = Duration.ofSeconds(2);

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** The way to the members' admin services. */
  public interface Calls {
    <Q, A> CompletableFuture<A> call(
        String node, MethodDescriptor<Q, A> method, Q question, Duration timeout);
  }

  private final Calls members;
  private final BeginHistoryRequest request;

  public Conductor(Router router, BeginHistoryRequest request) {
    this(router::call, request);
  }

  public Conductor(Calls members, BeginHistoryRequest request) {
    this.members = members;
    this.request = request;
  }

  /**
   * @throws IllegalStateException with what the operator is to do, if it refuses or a node fails
   */
  public BeginHistoryResponse run() {
    Charter charter = newestCharter();
    askAll(AdminGrpc.getShareMethod(), charter);
    SealRequest nothing =
        SealRequest.newBuilder().addAllOverrides(charter.getOverridesList()).build();
    // This fails unless each has opened its shards.
    askAll(AdminGrpc.getSealMethod(), nothing);
    // It could revive nothing, and would conflict with an override that the others make.
    Census roll = census(charter);
    checkState(
        roll.hasMostOfAnyGroup(),
        "The guard stays. Too few nodes answer for any shard to go on. Start more of them, on empty disks if theirs are lost.");
    List<String> placers = charter.getPlacement().getReplicasList();
    checkState(
        !roll.mostAreSilent(placers),
        "The guard stays, since the silent nodes could go on changing the cluster by themselves. Start most of %s, on empty disks if theirs are lost.",
        String.join(", ", placers));
    Census before = await(charter, ELECTION, census -> census.shardsToSeal().isEmpty());
    OverrideSurvey.borders(charter, before.reports());

    long number = Refounding.nextNumber(before, request.getMarkedHistory());
    SealRequest sealing = nothing.toBuilder().setNext(number).build();
    // Placement first, so that no split or move begins unseen.
    List<SalvagedCopy> logged = seal(sealing, Set.of(Charters.PLACEMENT_GROUP));
    Census census = census(Refounding.lastCharter(newestCharter(), logged));
    List<SalvagedCopy> copies = seal(sealing, census.shardsToSeal());
    Charter next = new Refounding(census, copies, number).charter(request.getHighestToken());
    handOut(next);

    Census after = await(next, PATIENCE, Census::servesEveryOrigin);
    return outcome(next, before).addAllUnheard(after.unheard()).build();
  }

  private Charter newestCharter() {
    List<Charter> charters =
        askAll(AdminGrpc.getIdentifyMethod(), IdentifyRequest.getDefaultInstance()).stream()
            .map(Identity::getCharter)
            .toList();
    checkState(!charters.isEmpty(), "An override needs a node that takes part.");
    Charter newest = Collections.max(charters, Histories.AGE);
    checkState(
        charters.stream().noneMatch(it -> Histories.conflict(it, newest)),
        "The guard stays. Two earlier overrides have missed each other.");
    return newest;
  }

  private List<SalvagedCopy> seal(SealRequest sealing, Set<Integer> groups) {
    SealRequest order = sealing.toBuilder().addAllGroups(groups).build();
    List<SealResponse> answers = askAll(AdminGrpc.getSealMethod(), order);
    while (!answers.stream().allMatch(SealResponse::getReady)) {
      Uninterruptibles.sleepUninterruptibly(POLL);
      answers = askAll(AdminGrpc.getSealMethod(), order);
    }
    return answers.stream().flatMap(answer -> answer.getCopiesList().stream()).toList();
  }

  private void handOut(Charter next) {
    for (Identity node : askAll(AdminGrpc.getShareMethod(), next)) {
      checkState(
          node.getCharter().getOverridesList().equals(next.getOverridesList()),
          "%s could not note the override. See that its disk works, and that nobody else runs this command. Then run it again.",
          node.getMember().getName());
    }
  }

  private Census await(Charter charter, Duration longest, Predicate<Census> condition) {
    Stopwatch waited = Stopwatch.createStarted();
    Census census = census(charter);
    while (!condition.test(census) && waited.elapsed().compareTo(longest) < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL);
      census = census(charter);
    }
    return census;
  }

  private Census census(Charter charter) {
    return new Census(
        charter, askAll(AdminGrpc.getReportMethod(), ReportRequest.getDefaultInstance()));
  }

  private static BeginHistoryResponse.Builder outcome(Charter next, Census before) {
    BeginHistoryResponse.Builder outcome = BeginHistoryResponse.newBuilder();
    for (NodeReport node : before.reports()) {
      List<Integer> groups =
          next.getOriginsList().stream()
              .filter(origin -> origin.getVotersList().contains(node.getName()))
              .map(Origin::getGroup)
              .filter(group -> Histories.of(next, group) == Histories.lastOverride(next))
              .filter(group -> !Census.takesPart(node, group))
              .toList();
      outcome.putGoneOn(
          node.getName(), BeginHistoryResponse.GoneOn.newBuilder().addAllGroups(groups).build());
    }
    return outcome;
  }

  private <Q, A> List<A> askAll(MethodDescriptor<Q, A> method, Q question) {
    Map<String, CompletableFuture<A>> calls =
        Maps.toMap(
            request.getAnsweringList(), node -> members.call(node, method, question, CALL_TIMEOUT));
    return calls.entrySet().stream().map(it -> answerOf(it.getKey(), it.getValue())).toList();
  }

  private static <A> A answerOf(String node, CompletableFuture<A> call) {
    try {
      return call.join();
    } catch (CompletionException failed) {
      // A time-out or a closed connection has no message.
      String why =
          Objects.requireNonNullElse(
              Throwables.getRootCause(failed).getMessage(), "it does not answer");
      throw new IllegalStateException(
          "%s failed (%s). Run the command again.".formatted(node, why), failed);
    }
  }
}
