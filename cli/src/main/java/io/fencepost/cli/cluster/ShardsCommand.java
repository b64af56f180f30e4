package io.fencepost.cli.cluster;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.cli.cluster.Rearrangement.Wish;
import io.fencepost.cli.text.Question;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.SplitWish;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "shards",
    description = "Lists and splits shards, and gives them five replicas.",
    footerHeading = NodesCommand.EXAMPLES,
    footer = {"  fencepost shards list", "  fencepost shards split 2 --wait"})
public final class ShardsCommand {
  @Command(
      name = "list",
      description = "Shows each shard's range, leader, voters and learners.",
      footerHeading = NodesCommand.EXAMPLES,
      footer = "  fencepost shards list --json | jq '.[] | {id, leader, range}'")
  void list(
      @Mixin Endpoints endpoints,
      @Option(names = "--json", description = "Prints the `shards` of /v1/status, on one line.")
          boolean json)
      throws InterruptedException {
    ClusterStatus status = new StatusSource(endpoints).fetch();
    System.out.print(
        json
            ? ClusterStatus.toJson(status.shards())
            : StatusText.shards(status) + "\n" + StatusText.placement(status.placement()));
  }

  @Command(
      name = "replicas",
      description = {
        "Gives every shard five replicas, so that two nodes may be lost at once.",
        "",
        "It needs five active nodes. The shards serve meanwhile, and a repeat does nothing."
      },
      footerHeading = NodesCommand.EXAMPLES,
      footer = "  fencepost shards replicas 5 --wait")
  void replicas(
      @Mixin Rearrangement rearrangement,
      @Mixin Question question,
      @Parameters(paramLabel = "N", description = "The number of replicas.") int replicas)
      throws IOException, InterruptedException {
    Charter charter = rearrangement.describe().getCharter();
    Charters.checkReplicaCount(replicas, charter.getMembersCount());
    if (replicas > Charters.replicasOf(charter)) {
      question.confirm("Every shard will get five replicas, and can never go back to three.");
    }
    rearrangement.request(
        new Wish(
            PlacementChange.newBuilder().setReplicas(replicas),
            "Every shard is to have %d replicas.".formatted(replicas)));
  }

  @Command(
      name = "split",
      description = {
        "Gives the upper half of a shard's range to a new shard.",
        "",
        "Shards split by themselves as nodes are added. Use this when one shard's thread is full.",
        "A repeat does nothing. To halve the same shard again, give --until."
      },
      footerHeading = NodesCommand.EXAMPLES,
      footer = "  fencepost shards split 2 --wait")
  void split(
      @Mixin Rearrangement rearrangement,
      @Mixin Question question,
      @Option(
              names = "--until",
              paramLabel = "HASH",
              description =
                  "The shard's range.until in `shards list --json`. If it no longer reaches that far,"
                      + " it has been split, and nothing is done.")
          @Nullable Long until,
      @Parameters(paramLabel = "SHARD", description = "Its id.") int id)
      throws IOException, InterruptedException {
    ShardLayout shard =
        rearrangement.describe().getCharter().getShardsList().stream()
            .filter(it -> it.getId() == id)
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "There is no shard %d. See `fencepost shards list`.".formatted(id)));
    long seen = shard.getRange().getUntil();
    if (until != null && until < seen) {
      throw new IllegalArgumentException(
          "Shard %d reaches until %d, and not %d. Nothing was changed.".formatted(id, seen, until));
    }
    if (until == null && shard.getSplitByHand()) {
      // The shard does not reach that far, so the wish counts as a repeat.
      SplitWish.Builder repeat = SplitWish.newBuilder().setShard(id).setUntil(seen + 1);
      rearrangement.request(
          new Wish(
              PlacementChange.newBuilder().setSplit(repeat),
              "Shard %d has been split already, or is splitting. To halve it again, add --until with its range.until from `shards list --json`."
                  .formatted(id)));
      return;
    }
    long meant = until == null ? seen : until;
    question.confirm("Shard %d will be halved, and shards never merge again.".formatted(id));
    // With the range as it was seen, a call that has to be repeated does not split twice.
    SplitWish.Builder split = SplitWish.newBuilder().setShard(id).setUntil(meant);
    rearrangement.request(
        new Wish(
            PlacementChange.newBuilder().setSplit(split),
            "Shard " + id + (meant == seen ? " is splitting." : " has been split already.")));
  }
}
