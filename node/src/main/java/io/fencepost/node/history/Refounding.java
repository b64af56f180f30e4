package io.fencepost.node.history;

import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.salvage.Copies;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.Origin;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.SplitStep;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Draws up the charter that follows an override. Each sealed group gets a new history, which begins
 * with the best copy of its range. Every other group keeps its own.
 */
final class Refounding {
  /** Clients are shown a term plus its history's id, so ids lie further apart than terms go. */
  private static final long LEAST_STEP = 1L << 32;

  private static final long MOST_STEP = 1L << 40;

  /** Clients and shards take only higher versions, and may have seen those of a silent node. */
  private static final long SKIPPED_VERSIONS = 1_000_000;

  private static final int MOST_SKIPPED_IDS = 50_000;

  private final Census census;
  private final Charter before;
  private final Set<Integer> sealed;
  private final List<SalvagedCopy> copies;
  private final long number;
  private final Charter.Builder next;

  /**
   * @param copies made after all of the census's {@link Census#shardsToSeal} were sealed
   */
  Refounding(Census census, List<SalvagedCopy> copies, long number) {
    this.census = census;
    this.copies = copies;
    this.number = number;
    before = census.charter();
    sealed = census.shardsToSeal();
    next = before.toBuilder().clearShards().clearSteps().clearOrigins().clearShutOut();
  }

  /** The disks may have lost an earlier override, whose marks this one must forgive. */
  static long nextNumber(Census census, long markedHistory) {
    long term = census.replicas().stream().mapToLong(ReplicaReport::getTerm).reduce(0, Math::max);
    long last = Math.max(markedHistory, Histories.lastOverride(census.charter()));
    return Math.addExact(last, term + new SecureRandom().nextLong(LEAST_STEP, MOST_STEP));
  }

  /** The placement group may have committed a charter that has reached no stamp. */
  static Charter lastCharter(Charter stamped, List<SalvagedCopy> copies) {
    return copies.stream()
        .filter(SalvagedCopy::hasCharter)
        .max(Copies.WORTH)
        .map(SalvagedCopy::getCharter)
        .filter(logged -> Histories.follows(logged, stamped))
        .orElse(stamped);
  }

  Charter charter(long highestToken) {
    skipIds();
    before.getShardsList().forEach(this::addWithChildren);
    keepOrigins();
    ShardLayout placement = before.getPlacement();
    next.setPlacement(renewed(placement, Origin.newBuilder().addAllVoters(remaining(placement))));
    before.getMembersList().stream()
        .map(Member::getName)
        .filter(census::isSilent)
        .forEach(next::addShutOut);
    next.addOverrides(number)
        .setHighestToken(Math.max(highestToken, before.getHighestToken()))
        .setForgottenShards(next.getSkippedShards())
        .setVersion(before.getVersion() + SKIPPED_VERSIONS)
        .setDatabasesVersion(before.getDatabasesVersion() + SKIPPED_VERSIONS)
        .clearLeaptTerm();
    Charter checked = Charters.checkedAfter(before, next.build());
    return Histories.doubtingParts(checked, highestToken);
  }

  /** A node that has missed the earlier override too has yet to found those histories. */
  private void keepOrigins() {
    next.getShardsList().stream()
        .filter(shard -> shard.getHistory() != number)
        .flatMap(shard -> Histories.originOf(before, shard.getId()).stream())
        .forEach(next::addOrigins);
  }

  /** A silent node may know of databases and shards whose ids must mean nothing else. */
  private void skipIds() {
    int highestDatabase =
        before.getDatabasesList().stream()
            .mapToInt(Database::getId)
            .reduce(before.getLastRemovedDatabase(), Math::max);
    int highestShard =
        before.getShardsList().stream()
            .mapToInt(ShardLayout::getId)
            .reduce(before.getSkippedShards(), Math::max);
    next.setLastRemovedDatabase(highestDatabase + idsToSkip())
        .setSkippedShards(highestShard + idsToSkip());
  }

  private static int idsToSkip() {
    return ThreadLocalRandom.current().nextInt(Charters.MAX_SHARDS, MOST_SKIPPED_IDS);
  }

  private void addWithChildren(ShardLayout listed) {
    Optional<PlacementStep> step =
        before.getStepsList().stream().filter(it -> it.getShard() == listed.getId()).findAny();
    ShardLayout parent =
        listed.toBuilder().setHistory(Histories.of(before, listed.getId())).build();
    NavigableMap<Long, ShardLayout> parts = unlistedChildrenOf(parent, step);
    parts.put(listed.getRange().getFrom(), parent);
    parts.forEach(
        (from, part) -> {
          long until =
              Objects.requireNonNullElse(parts.higherKey(from), listed.getRange().getUntil());
          add(
              part.toBuilder()
                  .setRange(HashRange.newBuilder().setFrom(from).setUntil(until))
                  .build());
        });
    boolean isRenewed =
        next.getOriginsList().stream().anyMatch(it -> it.getGroup() == listed.getId());
    step.filter(it -> it.hasSplit() ? parts.size() == 1 : !isRenewed)
        .map(it -> isRenewed ? withAnotherChild(it) : it)
        .ifPresent(next::addSteps);
  }

  /** By their first hashes. The logs may have come further than the charter. */
  private NavigableMap<Long, ShardLayout> unlistedChildrenOf(
      ShardLayout parent, Optional<PlacementStep> step) {
    ShardLayout like = parent.toBuilder().clearLearners().clearSplitByHand().build();
    NavigableMap<Long, ShardLayout> children = new TreeMap<>();
    for (SalvagedCopy copy : copies) {
      long at = copy.getRange().getFrom();
      if (KeyHash.contains(parent.getRange(), at) && isAllThatIsLeft(copy, parent)) {
        children.put(at, like.toBuilder().setId(copy.getGroup()).build());
      }
    }
    step.filter(PlacementStep::hasSplit)
        .map(PlacementStep::getSplit)
        .ifPresent(
            split -> {
              children.remove(split.getAt());
              if (sealed.contains(split.getChild()) && hasHappened(split, parent)) {
                children.put(split.getAt(), like.toBuilder().setId(split.getChild()).build());
              }
            });
    for (ReplicaReport replica : census.replicas()) {
      if (replica.hasRange() && !sealed.contains(replica.getShard())) {
        children.put(
            replica.getRange().getFrom(),
            ShardLayout.newBuilder()
                .setId(replica.getShard())
                .setHistory(replica.getHistory())
                .addAllReplicas(replica.getVotersList())
                .build());
      }
    }
    HashRange range = parent.getRange();
    return new TreeMap<>(children.subMap(range.getFrom(), false, range.getUntil(), false));
  }

  /** A copy that was set aside counts only where no replica that goes on has those keys. */
  private boolean isAllThatIsLeft(SalvagedCopy copy, ShardLayout parent) {
    long at = copy.getRange().getFrom();
    return Copies.bestAt(at, copies).equals(Optional.of(copy))
        && census.mostAnswer(parent.getReplicasList())
        && census.replicas().stream()
            .filter(it -> !sealed.contains(it.getShard()))
            .noneMatch(
                it ->
                    it.hasRange()
                        ? KeyHash.contains(it.getRange(), at)
                        : it.getShard() == parent.getId());
  }

  private boolean hasHappened(SplitStep split, ShardLayout parent) {
    return Copies.bestAt(split.getAt(), copies)
            .filter(it -> it.getGroup() == split.getChild())
            .isPresent()
        || Copies.bestAt(parent.getRange().getFrom(), copies)
            .filter(it -> it.getRange().getUntil() <= split.getAt())
            .isPresent();
  }

  private void add(ShardLayout shard) {
    boolean ended = sealed.contains(shard.getId()) || Charters.hasForgotten(before, shard.getId());
    Optional<SalvagedCopy> best =
        Copies.bestAt(shard.getRange().getFrom(), copies)
            // A move may have left the silent nodes a majority, which no seal has stopped.
            .filter(
                it -> it.getGroup() != shard.getId() || !census.mostAreSilent(it.getVotersList()));
    if (ended && best.isPresent() && !mayHaveMovedToSilentNodes(shard)) {
      Origin.Builder origin =
          Origin.newBuilder()
              .setRange(shard.getRange())
              .setSource(best.get().getSource())
              .addAllVoters(withAHolder(remaining(shard), best.get()));
      next.addShards(renewed(shard, origin));
    } else {
      next.addShards(shard);
    }
  }

  /** The replica that a move has removed leaves no copy, and the others may have missed it. */
  private boolean mayHaveMovedToSilentNodes(ShardLayout shard) {
    long silent =
        Stream.concat(shard.getReplicasList().stream(), shard.getLearnersList().stream())
            .filter(census::isSilent)
            .count();
    return 2 * silent > shard.getReplicasCount()
        && shard.getReplicasList().stream()
            .anyMatch(node -> census.answers(node) && !hasCopied(node, shard));
  }

  private boolean hasCopied(String node, ShardLayout shard) {
    return copies.stream()
        .filter(it -> it.getHolder().equals(node) && it.getGroup() == shard.getId())
        .anyMatch(it -> it.getSource().getHistory() == shard.getHistory());
  }

  /** Any move is dropped. The planner begins it again, if it is still called for. */
  private ShardLayout renewed(ShardLayout group, Origin.Builder origin) {
    next.addOrigins(origin.setGroup(group.getId()));
    return group.toBuilder()
        .setHistory(number)
        .clearLearners()
        .clearReplicas()
        .addAllReplicas(origin.getVotersList())
        .build();
  }

  private List<String> remaining(ShardLayout group) {
    return group.getReplicasList().stream()
        .filter(node -> census.answers(node) || census.isSilent(node))
        .toList();
  }

  /** Only a voter can pass the copy on. So its holder takes a place, a silent node's if it can. */
  private List<String> withAHolder(List<String> replicas, SalvagedCopy best) {
    boolean held =
        copies.stream()
            .filter(
                it -> it.getSource().equals(best.getSource()) && it.getGroup() == best.getGroup())
            .anyMatch(it -> replicas.contains(it.getHolder()));
    if (held) {
      return replicas;
    }
    Stream<String> others = replicas.stream().sorted(Comparator.comparing(census::isSilent));
    return Stream.concat(Stream.of(best.getHolder()), others)
        .limit(Math.max(1, replicas.size()))
        .toList();
  }

  /** A node may have an empty replica under the old id, and would never found the child over it. */
  private PlacementStep withAnotherChild(PlacementStep split) {
    next.setSkippedShards(next.getSkippedShards() + 1);
    return split.toBuilder()
        .setSplit(split.getSplit().toBuilder().setChild(next.getSkippedShards()))
        .build();
  }
}
