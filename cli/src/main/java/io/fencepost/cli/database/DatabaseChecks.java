package io.fencepost.cli.database;

import static io.fencepost.targets.Findings.NEW_COLUMNS;

import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.text.TextTable;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.DatabaseCheckResponse;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.Findings;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import picocli.CommandLine.Option;

/** Has every node try a database out, since each reads its own password and connects for itself. */
final class DatabaseChecks {
  static final String NOT_TOLD_APART =
      "Nothing was changed. Another database is mapped to a table of the same name. Both servers, and a node of this version, must answer to tell them apart.";

  // It lets the list change while a node is down. It is off because that node may lack the password
  // or the route. Give it if the change cannot wait. No gain was measured. See
  // journal/database-list.md.
  @Option(
      names = "--skip-silent-nodes",
      description = "A node that does not answer is no problem. Check again once it is back.")
  private boolean skipSilentNodes;

  private Set<Finding> latest = Set.of();

  static DatabaseCheckRequest.Builder requestFor(
      Charter charter, Database database, boolean mustBeEmpty) {
    DatabaseCheckRequest.Builder request =
        DatabaseCheckRequest.newBuilder().setDatabase(database).setMustBeEmpty(mustBeEmpty);
    charter.getDatabasesList().stream()
        .filter(listed -> listed.getId() == database.getId())
        .forEach(listed -> request.addAllNewlyMapped(DatabaseSpec.newlyMapped(listed, database)));
    return request;
  }

  /** Prints what was found, and says whether all is well. */
  boolean pass(Charter charter, DatabaseCheckRequest request) throws InterruptedException {
    List<Member> members =
        charter.getMembersList().stream().filter(it -> !isGone(it, charter)).toList();
    Map<Finding, List<String>> nodesByFinding = new LinkedHashMap<>();
    try (NodeLinks links = new NodeLinks()) {
      links.expect(charter);
      List<Future<DatabaseCheckResponse>> calls = new ArrayList<>();
      members.forEach(member -> calls.add(links.databaseCheck(member.getAddress()).check(request)));
      for (int i = 0; i < members.size(); i++) {
        for (Finding finding : findingsOf(calls.get(i))) {
          nodesByFinding
              .computeIfAbsent(finding, it -> new ArrayList<>())
              .add(members.get(i).getName());
        }
      }
    }
    TextTable table = new TextTable("RESULT", "SUBJECT", "NODES", "DETAIL");
    nodesByFinding.forEach(
        (finding, nodes) ->
            table.add(
                finding.getLevel(),
                finding.getSubject(),
                nodes.size() == members.size() ? "all" : String.join(",", nodes),
                finding.getDetail()));
    System.out.print(table);
    latest = nodesByFinding.keySet();
    if (nodesByFinding.keySet().stream().anyMatch(it -> it.getLevel() == Finding.Level.PROBLEM)) {
      return false;
    }
    if (request.getNewlyMappedCount() > 0
        && nodesByFinding.keySet().stream().noneMatch(it -> it.getSubject().equals(NEW_COLUMNS))) {
      System.out.println(
          "No node has looked at the newly mapped columns. One of this version must answer.");
      return false;
    }
    return true;
  }

  /** After a check, and whatever is forced: its table was told from each other of that name. */
  void requireOwnTable(Charter charter, Database database) {
    requireUnsharedTable();
    if (!hasToldTablesApart(charter, database)) {
      throw new IllegalStateException(NOT_TOLD_APART);
    }
  }

  void requireUnsharedTable() {
    if (aboutSharing(Finding.Level.PROBLEM) > 0) {
      throw new IllegalStateException(
          "Nothing was changed. --force does not pass a table that another database is mapped to.");
    }
  }

  boolean hasToldTablesApart(Charter charter, Database database) {
    return aboutSharing(Finding.Level.GOOD)
        >= DatabaseSpec.namesakesOf(database, charter.getDatabasesList()).size();
  }

  private long aboutSharing(Finding.Level level) {
    return latest.stream()
        .filter(it -> it.getSubject().equals(Findings.SHARED_TABLE) && it.getLevel() == level)
        .count();
  }

  private List<Finding> findingsOf(Future<DatabaseCheckResponse> call) throws InterruptedException {
    try {
      return call.get().getFindingsList();
    } catch (ExecutionException failed) {
      String silence =
          "It made no check (%s)."
              .formatted(NodeLinks.explain(Status.fromThrowable(failed).asRuntimeException()));
      return List.of(
          skipSilentNodes
              ? Findings.warning(
                  "node", silence + " Run `fencepost database check` once it is back.")
              : Findings.problem("node", silence + " Start it, or give --skip-silent-nodes."));
    }
  }

  private static boolean isGone(Member member, Charter charter) {
    return charter.getStandingsList().stream()
        .anyMatch(
            it ->
                it.getName().equals(member.getName()) && it.getState() == NodeStanding.State.GONE);
  }
}
