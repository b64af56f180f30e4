package io.fencepost.cli;

import com.google.common.collect.Maps;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.placement.Placement;
import io.fencepost.node.placement.Upgrade;
import io.fencepost.node.replication.Overrides;
import io.fencepost.node.shard.OverrideSurvey;
import io.fencepost.protocol.AdminGrpc.AdminBlockingStub;
import io.fencepost.protocol.BeginHistoryRequest;
import io.fencepost.protocol.BeginHistoryResponse;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HighestToken;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.OverrideGuardRequest;
import io.fencepost.protocol.OverrideGuardResponse;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReportRequest;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.tls.Role;
import io.fencepost.protocol.tls.Tls;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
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
import java.util.stream.Stream;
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

  /** A node may open a child's replica only once the parent has gone on. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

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
      List<NodeReport> reports = reports(links, answering);
      Upgrade.checkOverride(reports);
      HighestToken highest = DatabaseTokens.highest(links, answering, withoutDatabases);
      Map<Member, Set<Integer>> goneOn = new LinkedHashMap<>();
      Set<String> unheard =
          reports.stream().anyMatch(NodeReport::getBeginsHistories)
              ? beginHistory(links, answering, highest, goneOn)
              : overrideEach(links, answering, silent, highest, goneOn);
      goneOn.forEach((member, groups) -> System.out.println(member.getName() + outcome(groups)));
      if (unheard.isEmpty()) {
        new OverrideImports(endpoints).runAllBut(withoutDatabases);
      } else {
        System.err.printf(UNHEARD, String.join(" and ", unheard));
      }
      return unheard.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  /** On our own engine, one node does it all. It answers as {@link #goOn} does. */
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

  private static Set<String> overrideEach(
      NodeLinks links,
      List<Member> answering,
      List<Member> silent,
      HighestToken highest,
      Map<Member, Set<Integer>> goneOn) {
    long highestToken = highest.getToken();
    prepare(links, answering, highestToken);
    record(links, answering, silent, highest);
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    Set<String> unheard;
    do {
      prepare(links, answering, highestToken);
      unheard = goOn(links, answering, silent, goneOn);
    } while (!unheard.isEmpty() && System.nanoTime() - deadlineNanos < 0);
    return unheard;
  }

  /** Notes the groups in which each goes on. Returns the nodes that some replica still needs. */
  private static Set<String> goOn(
      NodeLinks links,
      List<Member> answering,
      List<Member> silent,
      Map<Member, Set<Integer>> goneOn) {
    OverrideGuardRequest request =
        OverrideGuardRequest.newBuilder()
            .addAllUnprepared(silent.stream().map(Member::getName).toList())
            .build();
    Set<String> unheard = new TreeSet<>();
    for (Member member : answering) {
      OverrideGuardResponse response = override(links, member, request);
      goneOn.computeIfAbsent(member, first -> new TreeSet<>()).addAll(response.getShardsList());
      unheard.addAll(response.getUnheardList());
    }
    return unheard;
  }

  /**
   * Any of them may come to lead, so all must know to skip tokens, and where shards begin, before
   * any goes on. The first round fails unless each has opened its shards, and can report them.
   */
  private static void prepare(NodeLinks links, List<Member> answering, long highestToken) {
    OverrideGuardRequest skip =
        OverrideGuardRequest.newBuilder()
            .setPrepareOnly(true)
            .setHighestToken(highestToken)
            .build();
    answering.forEach(member -> override(links, member, skip));
    OverrideGuardRequest borders =
        skip.toBuilder().addAllBorders(borders(links, answering)).build();
    answering.forEach(member -> override(links, member, borders));
  }

  private static List<Split> borders(NodeLinks links, List<Member> answering) {
    Charter newest = newestCharter(links, answering);
    List<Split> borders = OverrideSurvey.borders(newest, reports(links, answering));
    // The placement group goes on from its next leader's charter, and all others then lose to that.
    answering.forEach(member -> ask(links, member, node -> node.share(newest)));
    return borders;
  }

  /**
   * Every node that goes on must first have the override in its stamp.
   *
   * @param highest the disks may have lost an earlier override, whose marks this must forgive
   */
  private static void record(
      NodeLinks links, List<Member> answering, List<Member> silent, HighestToken highest) {
    Charter newest = newestCharter(links, answering);
    List<NodeReport> reports = reports(links, answering);
    long knownTerm =
        reports.stream()
            .flatMap(
                it -> Stream.concat(it.getReplicasList().stream(), Stream.of(it.getPlacement())))
            .mapToLong(ReplicaReport::getTerm)
            .reduce(highest.getHistory(), Math::max);
    Charter listed =
        Overrides.add(newest, silent.stream().map(Member::getName).toList(), knownTerm);
    Charter next = Histories.doubtingParts(listed, highest.getToken(), reports);
    for (Member member : answering) {
      Charter taken = ask(links, member, node -> node.share(next)).getCharter();
      if (!taken.getOverridesList().equals(next.getOverridesList())) {
        throw new IllegalStateException(
            "%s could not note the override. See that its disk works, and that nobody else runs this command. Then run it again."
                .formatted(member.getName()));
      }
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

  private static List<NodeReport> reports(NodeLinks links, List<Member> answering) {
    return answering.stream()
        .map(member -> ask(links, member, node -> node.report(ReportRequest.getDefaultInstance())))
        .toList();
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

  private static OverrideGuardResponse override(
      NodeLinks links, Member member, OverrideGuardRequest request) {
    return ask(links, member, node -> node.overrideGuard(request));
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
