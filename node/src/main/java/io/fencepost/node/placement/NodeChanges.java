package io.fencepost.node.placement;

import io.fencepost.core.state.Formats;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.routing.Addressee;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeStanding.State;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.Replacement;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.SplitWish;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Writes an operator's wish into the charter, or throws a {@link Refusal}. A wish that the charter
 * already holds leaves it as it is, so each is safe to repeat.
 */
final class NodeChanges {
  private final Map<String, Identity> answers;

  /**
   * @param answers by address, from those of {@link #addressesToAsk} that answered just now
   */
  NodeChanges(Map<String, Identity> answers) {
    this.answers = answers;
  }

  static List<String> addressesToAsk(Charter charter, PlacementChange change) {
    Stream<String> members = charter.getMembersList().stream().map(Member::getAddress);
    return switch (change.getWishCase()) {
      case ADD -> List.of(checked(change.getAdd()));
      case DECLARE_GONE -> members.toList();
      case REPLACE ->
          Stream.concat(members, Stream.of(checked(change.getReplace().getNewAddress()))).toList();
      default -> List.of();
    };
  }

  private static String checked(String address) {
    try {
      return Charters.checkAddress("The new node's address", address);
    } catch (IllegalArgumentException malformed) {
      throw new Refusal("%s", String.valueOf(malformed.getMessage()));
    }
  }

  Charter grant(Charter charter, PlacementChange change) {
    return switch (change.getWishCase()) {
      case ADD -> add(charter, change.getAdd());
      case DRAIN -> drain(charter, change.getDrain());
      case UNDRAIN -> undrain(charter, change.getUndrain());
      case DEMOTE -> setDemoted(charter, change.getDemote(), true);
      case PROMOTE -> setDemoted(charter, change.getPromote(), false);
      case REMOVE -> remove(charter, change.getRemove());
      case DECLARE_GONE -> declareGone(charter, change.getDeclareGone());
      case REPLACE -> replace(charter, change.getReplace());
      case REPLICAS -> raiseReplicas(charter, change.getReplicas());
      case SPLIT -> split(charter, change.getSplit());
      case ADD_DATABASE, REPLACE_DATABASE, REMOVE_DATABASE ->
          DatabaseChanges.grant(charter, change);
      case ACCESS -> AccessChanges.grant(charter, change.getAccess());
      case WISH_NOT_SET ->
          throw new Refusal("This node does not know that wish. Upgrade all the nodes first.");
    };
  }

  private Charter add(Charter charter, String address) {
    Optional<Member> known = memberAt(charter, address);
    Identity node = answers.get(address);
    if (node == null && known.isPresent()) {
      return charter;
    } else if (node == null) {
      throw new Refusal(
          "No node answers at %s. Start one there on an empty folder, and try again.", address);
    }
    checkCluster(charter, node);
    if (charter.getMembersList().contains(node.getMember())) {
      return charter;
    }
    checkNewcomer(charter, node, address);
    return Loads.forget(charter).toBuilder().addMembers(node.getMember()).build();
  }

  private static void checkCluster(Charter charter, Identity node) {
    for (String cluster : List.of(node.getCharter().getClusterId(), node.getRequiredClusterId())) {
      if (!cluster.isEmpty() && !cluster.equals(charter.getClusterId())) {
        throw new Refusal(
            "%s belongs to cluster %s, and this is %s. Start it on an empty folder, with this cluster_id or none.",
            node.getMember().getName(), cluster, charter.getClusterId());
      }
    }
    if (node.hasCharter() && !Charters.isSameFounding(node.getCharter(), charter)) {
      throw new Refusal(
          "%s belongs to another founding of cluster %s. Start it on an empty folder.",
          node.getMember().getName(), charter.getClusterId());
    }
  }

  private static void checkNewcomer(Charter charter, Identity node, String address) {
    Member member = node.getMember();
    String name = member.getName();
    if (charter.getRemovedList().contains(name)) {
      throw new Refusal(
          "A node called %s was removed, and no name is used twice. Give the new node another name, and an empty folder.",
          name);
    } else if (Layouts.member(charter, name).isPresent()) {
      throw new Refusal(
          "A member is already called %s, with other addresses or another zone. Give the new node a name of its own.",
          name);
    } else if (node.hasCharter() || node.getHoldsUnknownData()) {
      throw new Refusal("%s holds data. Start it on an empty folder.", name);
    } else if (node.getFormat() < Math.max(charter.getFormat(), Formats.OLDEST_PEER)) {
      throw new Refusal(
          "%s runs an older version than this cluster, which has reached format %d. Upgrade it first.",
          name, Math.max(charter.getFormat(), Formats.OLDEST_PEER));
    } else if (!member.getAddress().equals(address)) {
      throw new Refusal(
          "The node at %s gives its address as %s. Add it by that, or correct its config.",
          address, member.getAddress());
    }
    try {
      Charters.checkMember(member);
    } catch (IllegalArgumentException unusable) {
      throw new Refusal("%s", String.valueOf(unusable.getMessage()));
    }
    for (String own : addressesOf(member)) {
      Optional<Member> other = memberAt(charter, own);
      if (other.isPresent()) {
        throw new Refusal(
            "The address %s belongs to the member %s. Give the new node its own. To rebuild that member instead, start it under its name on an empty folder.",
            own, other.get().getName());
      }
    }
  }

  private static Charter drain(Charter charter, String name) {
    if (standingOf(charter, name) != State.ACTIVE) {
      return charter;
    }
    checkEnoughStay(charter, name);
    return Layouts.withStanding(charter, name, State.DRAINING);
  }

  private static Charter undrain(Charter charter, String name) {
    if (standingOf(charter, name) == State.GONE) {
      throw new Refusal(
          "%s was declared gone, which is for good. Add the machine under a new name, with an empty folder.",
          name);
    }
    return Layouts.withStanding(charter, name, State.ACTIVE);
  }

  /** It is no wish about replicas, so it must not make the planner begin. */
  private static Charter setDemoted(Charter charter, String name, boolean demoted) {
    checkIsMember(charter, name);
    if (charter.getDemotedList().contains(name) == demoted) {
      return charter;
    }
    List<String> names =
        charter.getMembersList().stream()
            .map(Member::getName)
            .filter(it -> it.equals(name) ? demoted : charter.getDemotedList().contains(it))
            .toList();
    return charter.toBuilder()
        .clearDemoted()
        .addAllDemoted(names)
        .setUpgrades(charter.getUpgrades() + 1)
        .build();
  }

  private static Charter remove(Charter charter, String name) {
    if (charter.getRemovedList().contains(name)) {
      return charter;
    }
    State state = standingOf(charter, name);
    if (state == State.ACTIVE) {
      checkEnoughStay(charter, name);
    }
    if (!Layouts.holdsNothing(charter, name)) {
      throw new Refusal(
          "%s still holds replicas. %s",
          name,
          state == State.ACTIVE
              ? "Drain it first, or declare it gone if it is dead for good."
              : "Wait until they have moved, or declare it gone if it is dead for good.");
    }
    return Layouts.withoutMember(charter, name);
  }

  private Charter declareGone(Charter charter, String name) {
    if (charter.getRemovedList().contains(name) || standingOf(charter, name) == State.GONE) {
      return charter;
    }
    if (answers(charter, name)) {
      throw new Refusal("%s answers, so it is not gone. Drain it instead.", name);
    }
    Layouts.groups(charter).forEach(group -> checkMajorityWithout(charter, group, name));
    if (Layouts.standing(charter, name) == State.ACTIVE) {
      checkEnoughStay(charter, name);
    }
    return Layouts.withStanding(charter, name, State.GONE);
  }

  private Charter replace(Charter charter, Replacement wish) {
    String old = wish.getOldName();
    if (charter.getRemovedList().contains(old)) {
      if (memberAt(charter, wish.getNewAddress()).isEmpty()) {
        throw new Refusal("%s has been removed already. Just add the new node.", old);
      }
      return charter;
    }
    State state = standingOf(charter, old);
    Charter added = add(charter, wish.getNewAddress());
    String heir = memberAt(added, wish.getNewAddress()).map(Member::getName).orElse(old);
    if (heir.equals(old) || Layouts.standing(added, heir) != State.ACTIVE) {
      throw new Refusal(
          "The node at %s cannot take the place of %s. Start a new one, with its own name and address.",
          wish.getNewAddress(), old);
    }
    if (state == State.GONE || (state == State.LEAVING && answers(charter, old))) {
      return added;
    } else if (!answers(charter, old)) {
      return declareGone(added, old);
    } else if (state == State.ACTIVE && added.equals(charter)) {
      checkEnoughStay(charter, old);
    }
    return Layouts.withStanding(added, old, State.LEAVING);
  }

  private static Charter split(Charter charter, SplitWish wish) {
    ShardLayout shard =
        Layouts.findGroup(charter, wish.getShard())
            .filter(ShardLayout::hasRange)
            .orElseThrow(
                () ->
                    new Refusal("There is no shard %d. See `fencepost status`.", wish.getShard()));
    Optional<PlacementStep> step = Layouts.stepOf(charter, shard.getId());
    if (shard.getRange().getUntil() < wish.getUntil()
        || step.filter(PlacementStep::hasSplit).isPresent()) {
      return charter;
    } else if (step.isPresent()) {
      throw new Refusal(
          "The cluster is %s. Try again when that has finished.", Steps.describe(step.get()));
    } else if (Steps.shardCount(charter) >= Charters.MAX_SHARDS
        || Layouts.width(shard) < Steps.NARROWEST_TO_SPLIT) {
      throw new Refusal(
          "Shard %d is too narrow to split, or the cluster has the most shards that it can, %d.",
          shard.getId(), Charters.MAX_SHARDS);
    }
    Charter.Builder next = Steps.beginSplit(charter, shard).toBuilder();
    next.getShardsBuilder(Layouts.indexOf(charter, shard.getId())).setSplitByHand(true);
    return next.build();
  }

  private static Charter raiseReplicas(Charter charter, int replicas) {
    if (replicas == Charters.replicasOf(charter)) {
      return charter;
    } else if (replicas == Charters.USUAL_REPLICAS) {
      throw new Refusal("A cluster cannot go back from five replicas to three.");
    }
    try {
      Charters.checkReplicaCount(replicas, Layouts.activeNodes(charter).size());
    } catch (IllegalArgumentException impossible) {
      throw new Refusal("%s", String.valueOf(impossible.getMessage()));
    }
    return charter.toBuilder().setReplicas(replicas).build();
  }

  private static void checkEnoughStay(Charter charter, String name) {
    int staying = Layouts.activeNodes(charter).size() - 1;
    if (staying < Charters.replicasOf(charter)) {
      boolean five = Charters.replicasOf(charter) == Charters.MOST_REPLICAS;
      throw new Refusal(
          "%s active nodes, and without %s there would be %d. Add a node first, or use `fencepost nodes replace`.",
          five ? "Five replicas need five" : "Three replicas need three", name, staying);
    }
  }

  /** A move under way may have reached either set of voters, so each must keep its majority. */
  private void checkMajorityWithout(Charter charter, ShardLayout group, String name) {
    List<String> before = group.getReplicasList();
    List<String> after =
        Layouts.stepOf(charter, group.getId())
            .map(step -> Steps.replicasAfter(before, step.getMove()))
            .orElse(before);
    for (List<String> voters : List.of(before, after)) {
      List<String> missing =
          Layouts.except(voters, node -> answers(charter, node) && !Layouts.isGone(charter, node));
      if (voters.contains(name) && 2 * missing.size() >= voters.size()) {
        throw new Refusal(
            "A majority of %s needs %s: of its replicas %s, these do not answer or are gone: %s. Start one of those first, on an empty folder if need be.",
            Layouts.nameOf(group.getId()), name, voters, missing);
      }
    }
  }

  private boolean answers(Charter charter, String name) {
    return Layouts.member(charter, name)
        .map(member -> answers.get(member.getAddress()))
        .filter(new Addressee(Addressee.clusterOf(charter), name)::is)
        .isPresent();
  }

  private static State standingOf(Charter charter, String name) {
    checkIsMember(charter, name);
    return Layouts.standing(charter, name);
  }

  private static void checkIsMember(Charter charter, String name) {
    if (Layouts.member(charter, name).isEmpty()) {
      throw new Refusal("No member is called %s. `fencepost status` lists them.", name);
    }
  }

  private static Optional<Member> memberAt(Charter charter, String address) {
    return charter.getMembersList().stream()
        .filter(member -> addressesOf(member).contains(address))
        .findFirst();
  }

  private static List<String> addressesOf(Member member) {
    return List.of(member.getAddress(), member.getReplicationAddress());
  }
}
