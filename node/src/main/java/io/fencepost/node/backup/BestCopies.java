package io.fencepost.node.backup;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.node.backup.RestoreSource.Piece;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.salvage.Copies;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.protocol.ShardLayout;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Chooses, among the copies that stopped nodes hold, the one that counts for each key. */
public final class BestCopies {
  public record Copy(SalvagedCopy rank, Map<String, Path> files) {}

  private BestCopies() {}

  /**
   * @param charter the latest that any of the nodes knows
   * @throws IllegalStateException if they lack some shard
   */
  public static List<Piece> among(List<Copy> copies, Charter charter) {
    List<SalvagedCopy> ranks = copies.stream().map(Copy::rank).toList();
    Cover<Map<String, Path>> cover = new Cover<>();
    copies.stream()
        .filter(copy -> !isLeftOver(copy.rank(), charter))
        .sorted(Comparator.comparing(Copy::rank, Copies.WORTH))
        .forEach(copy -> cover.put(keptRangeOf(copy.rank(), ranks, charter), copy.files()));
    List<String> lacking =
        charter.getShardsList().stream()
            .filter(shard -> !cover.covers(shard.getRange().getFrom(), shard.getRange().getUntil()))
            .map(shard -> shard.getId() + " " + shard.getReplicasList())
            .toList();
    checkState(
        lacking.isEmpty(),
        "There is no sound copy of these shards: %s. Give --restore again, with the folder of one of the nodes of each.",
        String.join(", ", lacking));
    return cover.pieces(Piece::new);
  }

  /** A replica that was moved away gets no updates, and may not have heard of that yet. */
  private static boolean isLeftOver(SalvagedCopy copy, Charter charter) {
    return Charters.hasForgotten(charter, copy.getGroup())
        || charter.getShardsList().stream()
            .anyMatch(shard -> shard.getId() == copy.getGroup() && !holds(copy, shard));
  }

  /**
   * A copy that has missed a split has had none of the child's updates, and so is no copy of the
   * child. A shard keeps its lowest keys, so it counts only up to the first border that a better
   * copy shows. The charter's word is not enough if the child is to be on the same node: that node
   * may have stopped between hearing of the split and making it, and may be the only one left.
   */
  private static HashRange keptRangeOf(SalvagedCopy copy, List<SalvagedCopy> all, Charter charter) {
    HashRange own = copy.getRange();
    long until =
        Stream.concat(
                all.stream()
                    .filter(other -> Copies.WORTH.compare(other, copy) > 0)
                    .map(SalvagedCopy::getRange)
                    .flatMap(range -> Stream.of(range.getFrom(), range.getUntil())),
                charter.getShardsList().stream()
                    .filter(shard -> shard.getId() > copy.getGroup() && !holds(copy, shard))
                    .map(shard -> shard.getRange().getFrom()))
            .filter(border -> border > own.getFrom())
            .reduce(own.getUntil(), Math::min);
    return own.toBuilder().setUntil(until).build();
  }

  private static boolean holds(SalvagedCopy copy, ShardLayout shard) {
    return shard.getReplicasList().contains(copy.getHolder())
        || shard.getLearnersList().contains(copy.getHolder());
  }
}
