package io.fencepost.node.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencepost.protocol.Failure;
import io.fencepost.protocol.ReshapeRequest;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.Split;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Takes the next step of a move or a split. Every step can be repeated. */
final class Reshaper {
  private static final ReshapeResponse DONE = ReshapeResponse.newBuilder().setDone(true).build();

  private final Holdings holdings;
  private final Gaps gaps;

  Reshaper(Holdings holdings, Gaps gaps) {
    this.holdings = holdings;
    this.gaps = gaps;
  }

  CompletableFuture<ReshapeResponse> step(ReshapeRequest request, long knownCharterVersion) {
    if (request.getCharterVersion() < knownCharterVersion) {
      return completedFuture(waiting("the shard's leader knows a later charter"));
    }
    Replica replica = holdings.withId(request.getShard()).filter(Replica::isOpen).orElse(null);
    if (replica == null) {
      return completedFuture(waiting("the node that was asked does not hold the shard"));
    }
    return switch (request.getGoalCase()) {
      case VOTERS -> replica.log().moveTowards(request.getVoters().getNodesList());
      case SPLIT -> split(replica, request.getSplit());
      case GOAL_NOT_SET -> completedFuture(waiting("the shard's leader must be upgraded"));
    };
  }

  private CompletableFuture<ReshapeResponse> split(Replica parent, Split split) {
    if (parent.hasState() && parent.range().getUntil() == split.getAt()) {
      return completedFuture(ofChild(split));
    }
    if (holdings.isClaimed(split.getChild())) {
      return completedFuture(waiting("shard " + split.getChild() + " exists already"));
    }
    Optional<Split> founding = parent.log().onOwnVoters(split);
    if (founding.isEmpty()) {
      return completedFuture(waiting("the shard is moving, or has another leader"));
    }
    CompletableFuture<Boolean> gap = gaps.open(parent.range());
    return parent
        .operatorCalls()
        .split(founding.get())
        .thenApply(
            failure -> {
              gap.complete(true);
              return failure.map(Failure::getDetail).map(Reshaper::waiting).orElse(ofChild(split));
            });
  }

  /** Once the child has a leader, a majority has founded it. */
  private ReshapeResponse ofChild(Split split) {
    return holdings.withId(split.getChild()).flatMap(Replica::leader).isPresent()
        ? DONE
        : waiting("the new shard has no leader yet");
  }

  private static ReshapeResponse waiting(String why) {
    return ReshapeResponse.newBuilder().setWaiting(why).build();
  }
}
