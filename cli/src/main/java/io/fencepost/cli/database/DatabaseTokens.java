package io.fencepost.cli.database;

import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.text.TextTable;
import io.fencepost.node.backup.Restoration;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HighestToken;
import io.fencepost.protocol.HighestTokenRequest;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Member;
import io.grpc.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Asks the databases how far tokens and histories had come, which the disks may have forgotten. */
public final class DatabaseTokens {
  private DatabaseTokens() {}

  /**
   * @param without the databases that need not answer
   * @throws IllegalStateException if another does not
   */
  public static HighestToken highest(NodeLinks links, List<Member> nodes, List<String> without)
      throws InterruptedException {
    HighestToken.Builder highest = HighestToken.newBuilder();
    Map<String, String> unread = new TreeMap<>();
    Map<Database, Future<HighestToken>> answers = ask(links, nodes);
    for (Map.Entry<Database, Future<HighestToken>> asked : answers.entrySet()) {
      try {
        HighestToken answer = asked.getValue().get();
        highest.setToken(Math.max(highest.getToken(), answer.getToken()));
        highest.setHistory(Math.max(highest.getHistory(), answer.getHistory()));
      } catch (ExecutionException failed) {
        unread.put(
            asked.getKey().getName(),
            NodeLinks.explain(Status.fromThrowable(failed).asRuntimeException()));
      }
    }
    unread.forEach(
        (name, why) ->
            System.err.printf(
                "The tokens of %s could not be read (%s).%n", name, TextTable.printable(why)));
    List<String> needed = unread.keySet().stream().filter(it -> !without.contains(it)).toList();
    if (!needed.isEmpty()) {
      throw new IllegalStateException(
          "Nothing was changed, because tokens must go on above all that any database holds. Bring back %s, and run this again. If you cannot wait, add --without-database=%s. Its parts are then unknown until it is back."
              .formatted(
                  String.join(" and ", needed), String.join(" --without-database=", needed)));
    }
    if (!unread.isEmpty()) {
      highest.setToken(beyondAllLikely(highest.getToken(), answers.keySet()));
    }
    return highest.build();
  }

  /** It stands in for the answer of a database that has seen leaps which the disks have missed. */
  private static long beyondAllLikely(long found, Set<Database> databases) {
    long known =
        databases.stream()
            .mapToLong(
                it ->
                    Math.max(
                        it.getTokensAbove(),
                        Math.max(it.getRestoredThrough(), it.getOverriddenThrough())))
            .reduce(Math.max(found, EarlierTokens.mostByNow()), Math::max);
    return Math.max(found, Math.min(known + Restoration.UNSEEN_TOKENS, Limits.ROW_TOKEN_LIMIT));
  }

  /** All at once, each through the first node that knows of it. */
  private static Map<Database, Future<HighestToken>> ask(NodeLinks links, List<Member> nodes) {
    Map<Database, Future<HighestToken>> asked = new LinkedHashMap<>();
    for (Member node : nodes) {
      Charter charter =
          links.identify(node.getAddress()).orElse(Identity.getDefaultInstance()).getCharter();
      for (Database database : charter.getDatabasesList()) {
        HighestTokenRequest request =
            HighestTokenRequest.newBuilder().setDatabase(database).build();
        asked.computeIfAbsent(
            database, it -> links.imports(node.getAddress()).findHighestToken(request));
      }
    }
    return asked;
  }
}
