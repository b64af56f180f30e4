package io.fencepost.cli.entity;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.node.backup.FollowedBackups;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.FollowedBackup;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.SweepReport;
import io.fencepost.protocol.SweepRequest;
import io.grpc.StatusRuntimeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Drives every node's sweep, and decides when no copy is left. A node that is clean can be given a
 * shard by one that is not, so all must have been clean at one moment. Two rounds of answers from
 * the same attempts prove that. Only a backup that begins after that moment counts.
 */
final class ErasureRun implements AutoCloseable {
  private final NodeLinks links;
  private final SweepRequest request;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new ThreadFactoryBuilder().setDaemon(true).build());
  private Charter charter;

  /** By the nodes' names, if all were clean in the last round. */
  private Map<String, Long> cleanAttempts = Map.of();

  /** The followed backups as they were just after that moment. */
  private @Nullable Map<String, FollowedBackup> backupsWhenClean;

  ErasureRun(NodeLinks links, Charter charter, SweepRequest request) {
    this.links = links;
    this.charter = charter;
    this.request = request;
  }

  Charter charter() {
    return charter;
  }

  /**
   * Returns who and what it waits for.
   *
   * @throws IllegalStateException if an entity has been written since its deletion
   */
  List<String> step() {
    Map<String, SweepReport> reports = askAll();
    Multimap<String, String> nodesByWait = LinkedHashMultimap.create();
    reports.forEach(
        (node, report) -> {
          checkState(
              report.getRewrittenCount() == 0,
              "%s has been written since its deletion, so nothing counts as erased. Stop what writes it, and run the command again.",
              String.join(", ", report.getRewrittenList()));
          report.getWaitsList().forEach(wait -> nodesByWait.put(wait, node));
        });
    Map<String, Long> attempts = Map.copyOf(Maps.transformValues(reports, SweepReport::getAttempt));
    boolean hasSameMembers = learnCharter();
    if (nodesByWait.isEmpty() && hasSameMembers && attempts.equals(cleanAttempts)) {
      return backupWaits(reports);
    }
    backupsWhenClean = null;
    cleanAttempts = nodesByWait.isEmpty() ? attempts : Map.of();
    return nodesByWait.isEmpty()
        ? List.of("all nodes to confirm that they are clean")
        : nodesByWait.asMap().entrySet().stream()
            .map(it -> String.join(", ", it.getValue()) + ": " + it.getKey())
            .toList();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private Map<String, SweepReport> askAll() {
    Map<Member, CompletableFuture<SweepReport>> calls =
        Maps.toMap(
            charter.getMembersList(), it -> CompletableFuture.supplyAsync(() -> ask(it), threads));
    Map<String, SweepReport> reports = Maps.newLinkedHashMap();
    calls.forEach((member, call) -> reports.put(member.getName(), call.join()));
    return reports;
  }

  private SweepReport ask(Member node) {
    try {
      return links.erasure(node.getAddress()).sweep(request);
    } catch (StatusRuntimeException failed) {
      return SweepReport.newBuilder()
          .addWaits("it does not answer (%s)".formatted(NodeLinks.explain(failed)))
          .build();
    }
  }

  /** False if the members have changed, or none answers. */
  private boolean learnCharter() {
    List<Member> before = charter.getMembersList();
    try {
      Charter newest = links.newestCharter(before.stream().map(Member::getAddress).toList());
      charter = newest.getVersion() >= charter.getVersion() ? newest : charter;
      return charter.getMembersList().equals(before);
    } catch (IllegalStateException silent) {
      return false;
    }
  }

  private List<String> backupWaits(Map<String, SweepReport> reports) {
    Map<String, FollowedBackup> now = new HashMap<>();
    reports.values().stream()
        .flatMap(report -> report.getBackupsList().stream())
        .forEach(it -> now.merge(it.getFolder(), it, FollowedBackups::latestOf));
    if (backupsWhenClean == null) {
      backupsWhenClean = now;
    }
    return backupsWhenClean.values().stream()
        .filter(then -> now.containsKey(then.getFolder()))
        .filter(then -> now.getOrDefault(then.getFolder(), then).getAloneMs() <= then.getBegunMs())
        .map(
            then ->
                "the backup in %s to be replaced, with no manifest.before-override beside it. If nobody follows it any more, delete it, and give --forget-backup"
                    .formatted(then.getFolder()))
        .toList();
  }
}
