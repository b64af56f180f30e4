package io.fencepost.harness.torture;

import com.google.protobuf.ByteString;
import io.fencepost.client.Fencepost;
import io.fencepost.client.FencepostException;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.RunningHash;
import io.fencepost.targets.store.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The client processes, and the counters that they fight over. A killed client takes its history
 * with it, but counters need none: their database must have applied 1, 2, 3 and so on, each with
 * the version that its writer was told. A call that wrote nothing is checked as a read.
 */
final class Tally implements AutoCloseable {
  static final String DATABASE = "tally";
  static final List<String> COUNTERS = List.of("counter-1", "counter-2", "counter-3", "counter-4");

  private final LocalCluster cluster;
  private final Map<String, ClientProcess> clients = new HashMap<>();
  private final List<TallyLine> answers = new ArrayList<>();

  Tally(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    for (String name : Plan.CLIENTS) {
      clients.put(name, new ClientProcess(cluster::endpoints, logOf(name)));
    }
  }

  ClientProcess client(String name) {
    return Objects.requireNonNull(clients.get(name));
  }

  /** Lists the clients that have died or hang. Every fault must be over. */
  List<String> checkClients(Duration limit) {
    return clients.values().stream().flatMap(client -> client.trouble(limit).stream()).toList();
  }

  /** Kills the clients, counts once more past whatever locks they held, and lists violations. */
  List<String> check(Duration limit) throws IOException {
    close();
    for (String name : Plan.CLIENTS) {
      Files.readAllLines(logOf(name)).stream()
          .filter(TallyLine::isOne)
          .forEach(line -> answers.add(TallyLine.parse(line)));
    }
    try (Fencepost fencepost = Fencepost.connect(cluster.endpoints());
        StoreClient store = new StoreClient(cluster.process(DATABASE).address())) {
      for (String counter : COUNTERS) {
        TallyLine last = TallyClient.addOne(fencepost, counter);
        answers.add(last);
        if (!Polling.until(limit, () -> store.get(counter).getToken() >= last.version())) {
          return List.of("stuck: " + last + " did not reach its database");
        }
      }
      return compare(store);
    } catch (FencepostException e) {
      return List.of("stuck: a counter cannot be updated after healing: " + e.getMessage());
    }
  }

  long acknowledgedUpdates() {
    return answers.stream().filter(answer -> answer.kind() == TallyLine.Kind.SAVED).count();
  }

  private List<String> compare(StoreClient store) {
    List<String> violations = new ArrayList<>(TallyLine.stale(answers));
    Map<String, List<AppliedWrite>> applied = new HashMap<>();
    store.history(
        0,
        false,
        write -> {
          List<AppliedWrite> writes =
              applied.computeIfAbsent(write.getEntity(), unused -> new ArrayList<>());
          writes.add(write);
          long wanted = RunningHash.ofValue(ByteString.copyFromUtf8("" + writes.size()));
          if (COUNTERS.contains(write.getEntity()) && write.getValueHash() != wanted) {
            violations.add(
                "write %d of %s, token %d, holds another count"
                    .formatted(writes.size(), write.getEntity(), write.getToken()));
          }
        });
    for (TallyLine answer : answers) {
      if (!isAmong(applied.getOrDefault(answer.entity(), List.of()), answer)) {
        violations.add(answer + " is not what its database applied");
      }
    }
    return violations;
  }

  private static boolean isAmong(List<AppliedWrite> writes, TallyLine answer) {
    int count = answer.count();
    return count <= writes.size()
        && answer.version() == (count == 0 ? 0 : writes.get(count - 1).getToken());
  }

  private Path logOf(String client) {
    return cluster.directory().resolve("logs").resolve(client + ".log");
  }

  @Override
  public void close() {
    clients.values().forEach(ClientProcess::kill);
  }
}
