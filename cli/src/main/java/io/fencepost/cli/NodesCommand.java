package io.fencepost.cli;

import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.OverrideGuardRequest;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "nodes", description = "Operates on the cluster's nodes.")
final class NodesCommand {
  private static final String RISK =
      "A restarted node cannot tell an old disk from a good one, so it waits to hear from every"
          + " other replica before it votes. This lets it go on without those that do not answer."
          + " If its disk is old or empty, ACKNOWLEDGED UPDATES THAT ONLY THE SILENT NODES HOLD ARE"
          + " LOST FOR GOOD, and databases that already have them are reported as ahead. Start the"
          + " silent nodes instead if you can. If you cannot, make sure that they are really stopped.";

  @Command(
      name = "override-guard",
      description = {"Lets restarted nodes stop waiting for nodes that are gone.", "", RISK},
      footerHeading = "%nExample:%n",
      footer = "  fencepost nodes override-guard --yes")
  int overrideGuard(
      @Mixin Endpoints endpoints,
      @Option(names = "--yes", description = "Accepts the risk.") boolean yes) {
    try (NodeLinks links = new NodeLinks()) {
      List<Member> members = links.charter(endpoints.addresses()).getMembersList();
      List<Member> answering =
          members.stream()
              .filter(
                  it -> links.identify(it.getAddress()).filter(Identity::getFounded).isPresent())
              .toList();
      System.err.printf(
          "%s%n%nAnswering: %s. Silent: %s.%n",
          RISK,
          names(answering),
          names(members.stream().filter(it -> !answering.contains(it)).toList()));
      if (!yes) {
        System.err.println("Nothing was changed. To accept the risk, run this again with --yes.");
        return ExitCode.SOFTWARE;
      }
      // Any of them may come to lead, so all must know to skip tokens before any goes on.
      answering.forEach(member -> override(links, member, true));
      for (Member member : answering) {
        List<Integer> shards = override(links, member, false);
        System.out.println(
            member.getName()
                + (shards.isEmpty() ? " was not waiting." : " goes on in shards " + shards + "."));
      }
      return ExitCode.OK;
    }
  }

  private static List<Integer> override(NodeLinks links, Member member, boolean prepareOnly) {
    try {
      return links
          .admin(member.getAddress())
          .overrideGuard(OverrideGuardRequest.newBuilder().setPrepareOnly(prepareOnly).build())
          .getShardsList();
    } catch (StatusRuntimeException failed) {
      throw new IllegalStateException(
          "%s failed (%s). Run the command again."
              .formatted(member.getName(), NodeLinks.explain(failed)),
          failed);
    }
  }

  private static String names(List<Member> members) {
    return members.isEmpty()
        ? "none"
        : members.stream().map(Member::getName).collect(Collectors.joining(", "));
  }
}
