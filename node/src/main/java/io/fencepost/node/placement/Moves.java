package io.fencepost.node.placement;

import io.fencepost.node.placement.ProjectedLayout.Group;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.MoveStep;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** For each of the planner's aims, the moves that serve it best, whether or not they can begin. */
final class Moves {
  /** Ranges that were meant to be equal differ by a hash or so. Loads this close count as equal. */
  private static final long ROUNDING = 1 << 12;

  record Move(Group group, MoveStep step) {
    static Move of(Group group, String from, String to) {
      return new Move(group, MoveStep.newBuilder().setFrom(from).setTo(to).build());
    }

    Move leading() {
      return new Move(group, step.toBuilder().setLeads(true).build());
    }

    /** It copies nothing, and only changes who should lead. */
    boolean isHandOver() {
      return step.getFrom().equals(step.getTo());
    }
  }

  private final ProjectedLayout outlook;

  Moves(ProjectedLayout outlook) {
    this.outlook = outlook;
  }

  /** Takes leadership from nodes that are on their way out. */
  List<Move> handOvers() {
    List<Move> all = new ArrayList<>();
    for (Group group : outlook.groups()) {
      if (!group.isBusy() && !outlook.isActive(group.leader())) {
        List<Move> heirs =
            group.replicas().stream()
                .filter(outlook::isActive)
                .map(heir -> Move.of(group, heir, heir).leading())
                .toList();
        all.addAll(most(heirs, move -> -outlook.led(move.step().getTo())));
      }
    }
    return all;
  }

  /** Gives every group its replicas, all on active nodes. */
  List<Move> repairs() {
    List<Move> all = new ArrayList<>();
    for (Group group : outlook.groups()) {
      List<String> leaving = Layouts.except(group.replicas(), outlook::isActive);
      if (!leaving.isEmpty() || group.replicas().size() < outlook.replicas()) {
        all.addAll(best(elsewhere(group, leaving.isEmpty() ? List.of("") : leaving)));
      }
    }
    return all;
  }

  /** Parts replicas that share a zone. */
  List<Move> partings() {
    List<Move> all = new ArrayList<>();
    for (Group group : outlook.groups()) {
      all.addAll(best(Layouts.except(elsewhere(group, group.replicas()), it -> clashes(it) >= 0)));
    }
    return all;
  }

  /** Evens out leadership, by a hand-over if one helps, and otherwise by a move. */
  List<Move> forLeaders() {
    List<Move> all = new ArrayList<>();
    for (Group group : Layouts.except(outlook.groups(), outlook::isLedByLoad)) {
      for (String to : outlook.active()) {
        if (evensOut(group, outlook.led(group.leader()) - outlook.led(to))) {
          List<String> sources = group.replicas().contains(to) ? List.of(to) : group.replicas();
          sources.forEach(from -> all.add(Move.of(group, from, to).leading()));
        }
      }
    }
    all.removeIf(move -> !outlook.canRepair(move.group(), move.step()));
    List<Move> handOvers = all.stream().filter(Move::isHandOver).toList();
    List<Move> moves =
        handOvers.isEmpty() ? amongPeers(Layouts.except(all, it -> clashes(it) > 0)) : handOvers;
    return most(
        most(moves, it -> outlook.led(it.group().leader()) - outlook.led(it.step().getTo())),
        this::gap);
  }

  /** Evens out replicas, and leaves the leaders where they are. */
  List<Move> forReplicas() {
    List<Move> all = new ArrayList<>();
    for (Group group : outlook.groups()) {
      for (Move move : elsewhere(group, group.replicas().subList(1, group.replicas().size()))) {
        if (evensOut(group, gap(move)) && clashes(move) <= 0) {
          all.add(move);
        }
      }
    }
    return most(
        most(amongPeers(all), this::gap),
        it -> Math.min(it.group().width(), gap(it) - it.group().width()));
  }

  /** The hand-overs that even out leadership. */
  List<Move> forLeadersInPlace() {
    return forLeaders().stream().filter(it -> it.isHandOver() && !it.group().isBusy()).toList();
  }

  /**
   * Gives each empty node a shard that is yet to be split, unless that is more than its share. The
   * halves of a split share their files, so a copy of either costs as much as one of the whole.
   */
  List<Move> toEmptyNodes() {
    long share = outlook.replicas() * KeyHash.SPACE / outlook.active().size();
    if (outlook.groups().stream().anyMatch(group -> group.width() > share + ROUNDING)) {
      return List.of();
    }
    List<Move> leading = forLeaders();
    return (leading.isEmpty() ? forReplicas() : leading)
        .stream().filter(it -> outlook.held(it.step().getTo()) == 0).toList();
  }

  /** Exactly then does the sum of the squares of the loads fall, which is why planning ends. */
  private static boolean evensOut(Group group, long gap) {
    return group.width() > 0 && gap > group.width() + ROUNDING;
  }

  private List<Move> elsewhere(Group group, List<String> sources) {
    List<Move> moves = new ArrayList<>();
    for (String to : Layouts.except(outlook.active(), group.replicas()::contains)) {
      sources.forEach(from -> moves.add(Move.of(group, from, to)));
    }
    moves.removeIf(move -> !outlook.canRepair(group, move.step()));
    return moves;
  }

  private List<Move> best(List<Move> moves) {
    return most(amongPeers(most(moves, move -> -2 * ROUNDING * clashes(move))), this::gap);
  }

  /** Those that give the fewest nodes too many peers. One shard for each node cannot. */
  private List<Move> amongPeers(List<Move> moves) {
    if (outlook.groups().size() - 1 <= outlook.active().size()) {
      return moves;
    }
    return most(
        moves, it -> -2 * ROUNDING * Math.max(0, outlook.addedPeers(it.group(), it.step())));
  }

  private int clashes(Move move) {
    return outlook.addedClashes(move.group(), move.step());
  }

  private long gap(Move move) {
    return outlook.held(move.step().getFrom()) - outlook.held(move.step().getTo());
  }

  /** All that score highest, give or take rounding. */
  static <T> List<T> most(List<T> all, ToLongFunction<T> score) {
    long highest = all.stream().mapToLong(score).max().orElse(0);
    return all.stream().filter(it -> score.applyAsLong(it) >= highest - ROUNDING).toList();
  }
}
