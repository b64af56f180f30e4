package io.fencepost.cli.cluster;

import com.google.common.collect.Maps;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.text.Question;
import io.fencepost.protocol.ConfirmDisksRequest;
import io.fencepost.protocol.ConfirmDisksResponse;
import io.fencepost.protocol.Member;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "confirm-disks",
    description = {
      "Lets shards go on after a reboot, when no database can show that their disks are the latest.",
      "",
      ConfirmDisksCommand.RISK
    },
    footerHeading = "%nExample:%n",
    footer = "  fencepost nodes confirm-disks --yes")
final class ConfirmDisksCommand implements Callable<Integer> {
  static final String RISK =
      "You confirm that every node runs on the disk that it stopped with, and that nobody has put back"
          + " a copy or a snapshot. Nothing is lost then. If you are wrong, WHAT WAS SAVED SINCE THE"
          + " COPY IS LOST, and clients get old answers.";

  /** A database that hangs is given 15 s to show that the disks are old after all. */
  private static final Duration LONGEST = Duration.ofSeconds(40);

  private static final Duration PAUSE = Duration.ofMillis(250);

  /** A shard that was split asks for its children only once it has replayed its log. */
  private static final int QUIET_ROUNDS = 8;

  @Mixin private Endpoints endpoints;
  @Mixin private Question question;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (NodeLinks links = new NodeLinks()) {
      Set<Member> answering =
          Maps.filterValues(links.roll(endpoints.addresses()), it -> it).keySet();
      question.confirm(RISK);
      Set<Integer> confirmed = new TreeSet<>();
      long deadlineNanos = System.nanoTime() + LONGEST.toNanos();
      for (int quiet = 0; quiet < QUIET_ROUNDS; Thread.sleep(PAUSE.toMillis())) {
        Set<Integer> waiting = confirmOn(links, answering);
        confirmed.addAll(waiting);
        quiet = waiting.isEmpty() ? quiet + 1 : 0;
        if (!waiting.isEmpty() && System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "Shards %s still wait. See `fencepost status`.".formatted(waiting));
        }
      }
      System.out.println(
          confirmed.isEmpty()
              ? "Nothing was changed, since no shard waits for that. If one has no leader, `fencepost status` says why."
              : "Shards %s go on.".formatted(confirmed));
      return ExitCode.OK;
    }
  }

  /** Returns the shards that were waiting. */
  private static Set<Integer> confirmOn(NodeLinks links, Collection<Member> members) {
    Set<Integer> waiting = new TreeSet<>();
    for (Member member : members) {
      ConfirmDisksResponse response = ask(links, member);
      if (!response.getUnreachedIn().isEmpty()) {
        throw new IllegalStateException(
            "The disks are older than what %s has seen, so they cannot be confirmed. See `fencepost status`."
                .formatted(response.getUnreachedIn()));
      }
      waiting.addAll(response.getShardsList());
    }
    return waiting;
  }

  private static ConfirmDisksResponse ask(NodeLinks links, Member member) {
    try {
      return links
          .admin(member.getAddress())
          .confirmDisks(ConfirmDisksRequest.getDefaultInstance());
    } catch (StatusRuntimeException failed) {
      throw new IllegalStateException(
          "%s failed (%s). Run the command again."
              .formatted(member.getName(), NodeLinks.explain(failed)),
          failed);
    }
  }
}
