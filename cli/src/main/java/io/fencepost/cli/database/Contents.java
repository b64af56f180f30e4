package io.fencepost.cli.database;

import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Member;
import io.fencepost.targets.Findings;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** What a node finds in a database, at a look that changes nothing there. */
enum Contents {
  NOTHING,
  /** Rows or tokens. */
  SOME,
  /** The same for a listed database, under a fence that is not its own. */
  ANOTHERS,
  UNKNOWN;

  /** As the first member finds them that can tell. */
  static Contents of(Database database, Charter charter) throws InterruptedException {
    try (NodeLinks links = new NodeLinks()) {
      links.expect(charter);
      for (Member member : charter.getMembersList()) {
        Contents found = of(database, links, member.getAddress(), hindrance -> {});
        if (found != UNKNOWN) {
          return found;
        }
      }
      return UNKNOWN;
    }
  }

  /** The node need not belong to a cluster yet. */
  static Contents of(Database database, NodeLinks links, String node, Consumer<String> hindrances)
      throws InterruptedException {
    DatabaseCheckRequest request =
        DatabaseCheckRequest.newBuilder().setDatabase(database).setOnlyContents(true).build();
    List<Finding> findings;
    try {
      findings = links.databaseCheck(node).check(request).get().getFindingsList();
    } catch (ExecutionException silent) {
      return UNKNOWN;
    }
    if (has(findings, Findings.CONTENTS, Finding.Level.PROBLEM)) {
      return has(findings, Findings.OWNER, Finding.Level.PROBLEM) ? ANOTHERS : SOME;
    }
    if (has(findings, Findings.CONTENTS, Finding.Level.GOOD)) {
      return NOTHING;
    }
    findings.stream()
        .filter(it -> it.getLevel() == Finding.Level.PROBLEM)
        .forEach(it -> hindrances.accept(it.getDetail()));
    return UNKNOWN;
  }

  private static boolean has(List<Finding> findings, String subject, Finding.Level level) {
    return findings.stream()
        .anyMatch(it -> it.getSubject().equals(subject) && it.getLevel() == level);
  }
}
