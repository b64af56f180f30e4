package io.fencepost.cli.cluster;

import com.google.common.collect.Maps;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.database.DatabaseTokens;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.placement.Placement;
import io.fencepost.protocol.AdminGrpc.AdminBlockingStub;
import io.fencepost.protocol.BeginHistoryRequest;
import io.fencepost.protocol.BeginHistoryResponse;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HighestToken;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.tls.Role;
import io.fencepost.protocol.tls.Tls;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "override-guard",
    description = {
      "Lets restarted nodes stop waiting for nodes or disks that are gone.",
      "",
      OverrideGuardCommand.RISK
    },
    footerHeading = "%nExample:%n",
    footer = "  fencepost nodes override-guard --yes")
final class OverrideGuardCommand implements Callable<Integer> {
  static final String RISK =
      "A restarted node cannot tell an old disk from a good one, so it waits to hear from every"
          + " other replica before it votes. This lets it go on without those that do not answer."
          + " If its disk is old or empty, ACKNOWLEDGED UPDATES THAT ONLY THE SILENT NODES HOLD ARE"
          + " LOST FOR GOOD, unless a database has them already. Start the"
          + " silent nodes instead if you can. If you cannot, make sure that they are really stopped."
          + " It also lets a shard that has lost most of its disks go on from what is left, if all"
          + " its nodes answer. WHAT ONLY THE LOST DISKS HELD IS LOST FOR GOOD."
          + " And it lets a shard go on from old disks, such as a restored copy, which a database has"
          + " shown to be old. WHAT WAS SAVED SINCE THE COPY IS LOST, unless a database has it.";

  private static final String UNHEARD =
      "Some replicas still wait. They cannot hear from %s, which answered this command, and so may"
          + " hold what they lack. Mend the way to the replication port, or the disk. If you cannot,"
          + " stop that node. Then run this again.%n";

  private static final String CONFLICT =
      "The guard stays. Two earlier overrides have missed each other: one is known to %s, and one to"
          + " %s. Only you can tell which was the later. Stop the nodes that were silent at that one,"
          + " and run this again without them.";

  /** Each node replays and saves every shard that waits. */
  private static final long LONGEST_MINUTES = 60;

  @Mixin private Endpoints endpoints;

  // It lets shards serve without a silent node. It is off because updates that only that node holds
  // are lost. Give it if the node cannot be brought back. No gain was measured. See
  // journal/override.md.
  @Option(names = "--yes", description = "Accepts the risk.")
  private boolean yes;

  @Option(
      names = "--without-database",
      paramLabel = "NAME",
      description =
          "Goes on although that database cannot be asked for its highest token. Its parts are unknown"
              + " until it is back, and tokens leap by a guess.")
  private List<String> withoutDatabases = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    try (NodeLinks links = new NodeLinks()) {
      List<String> addresses = endpoints.addresses();
      if (Tls.ofProcess().filter(tls -> tls.role() != Role.NODE).isPresent()) {
        throw new IllegalStateException(
            "Nothing was changed: this hands the nodes a charter, which takes a node's certificate. Point FENCEPOST_TLS at one, and use --endpoints.");
      }
      List<Member> answering = new ArrayList<>();
      List<Member> silent = new ArrayList<>();
      links
          .roll(addresses)
          .forEach((member, answers) -> (answers ? answering : silent).add(member));
      System.err.printf(
          "%s%n%nAnswering: %s. Silent: %s.%n", RISK, names(answering), names(silent));
      if (!yes) {
        System.err.println("Nothing was changed. To accept the risk, run this again with --yes.");
        return ExitCode.SOFTWARE;
      }
      HighestToken highest = DatabaseTokens.highest(links, answering, withoutDatabases);
      Map<Member, Set<Integer>> goneOn = new LinkedHashMap<>();
      Set<String> unheard = beginHistory(links, answering, highest, goneOn);
      goneOn.forEach((member, groups) -> System.out.println(member.getName() + outcome(groups)));
      if (unheard.isEmpty()) {
        new OverrideImports(endpoints).runAllBut(withoutDatabases);
      } else {
        System.err.printf(UNHEARD, String.join(" and ", unheard));
      }
      return unheard.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  /** Notes the groups in which each goes on. Returns the nodes that some replica still needs. */
  private static Set<String> beginHistory(
      NodeLinks links,
      List<Member> answering,
      HighestToken highest,
      Map<Member, Set<Integer>> goneOn) {
    Charter newest = newestCharter(links, answering);
    Member conductor = answering.get(0);
    ask(links, conductor, node -> node.share(newest));
    BeginHistoryRequest request =
        BeginHistoryRequest.newBuilder()
            .addAllAnswering(answering.stream().map(Member::getName).toList())
            .setHighestToken(highest.getToken())
            .setMarkedHistory(highest.getHistory())
            .build();
    BeginHistoryResponse response = ask(links, conductor, node -> conduct(node, request));
    for (Member member : answering) {
      goneOn.put(
          member, new TreeSet<>(response.getGoneOnOrThrow(member.getName()).getGroupsList()));
    }
    return new TreeSet<>(response.getUnheardList());
  }

  private static BeginHistoryResponse conduct(AdminBlockingStub node, BeginHistoryRequest request) {
    try {
      return node.withDeadlineAfter(LONGEST_MINUTES, TimeUnit.MINUTES).beginHistory(request);
    } catch (StatusRuntimeException failed) {
      throw NodeLinks.isRefusal(failed)
          ? new IllegalStateException(failed.getStatus().getDescription(), failed)
          : failed;
    }
  }

  private static Charter newestCharter(NodeLinks links, List<Member> answering) {
    Map<Member, Charter> charters = new LinkedHashMap<>();
    for (Member member : answering) {
      charters.put(
          member,
          ask(links, member, node -> node.identify(IdentifyRequest.getDefaultInstance()))
              .getCharter());
    }
    Charter newest = Collections.max(charters.values(), Histories.AGE);
    Set<Member> others = Maps.filterValues(charters, it -> Histories.conflict(it, newest)).keySet();
    if (!others.isEmpty()) {
      List<Member> rest = answering.stream().filter(it -> !others.contains(it)).toList();
      throw new IllegalStateException(CONFLICT.formatted(names(List.copyOf(others)), names(rest)));
    }
    return newest;
  }

  private static String outcome(Set<Integer> groups) {
    List<Integer> shards = groups.stream().filter(group -> group != Placement.GROUP).toList();
    List<String> places = new ArrayList<>();
    if (!shards.isEmpty()) {
      places.add("shards " + shards);
    }
    if (groups.contains(Placement.GROUP)) {
      places.add("the placement group");
    }
    return places.isEmpty()
        ? " is unchanged."
        : " goes on in " + String.join(" and ", places) + ".";
  }

  private static <A> A ask(NodeLinks links, Member member, Function<AdminBlockingStub, A> call) {
    try {
      return call.apply(links.admin(member.getAddress()));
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
