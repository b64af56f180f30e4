package io.fencepost.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.harness.audit.Audit;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.placement.Placement;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.targets.store.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives a test three real nodes and the databases records and pharmacy. In a static field, a
 * class's tests share one cluster; in an instance field, each gets its own. A failed test shows the
 * status, and leaves the logs in {@code target/cluster-logs}.
 *
 * <pre>{@code
 * @RegisterExtension final TestCluster cluster = new TestCluster(spec -> spec.shards(1));
 * }</pre>
 */
public final class TestCluster
    implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  /** For what must happen in the end. No test asserts on speed. */
  public static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A test's nodes hardly outlive their start, and these save a third of its processor time. */
  static final List<String> QUICK_START =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:ReservedCodeCacheSize=240m",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-BytecodeVerificationRemote");

  /** Each node leads several. The usual number would make each start half as long again. */
  private static final int SHARDS = 6;

  private static final int NODE_HEAP_MEGABYTES = 512;
  private static final String STALL_PATIENCE = "-Dfencepost.stall.patience.ms=10000";

  private final Consumer<ClusterSpec.Builder> adjustment;
  private final Audit audit = new Audit();
  private final List<AutoCloseable> connections = new CopyOnWriteArrayList<>();
  private @Nullable Path folder;
  private @Nullable LocalCluster processes;
  private boolean shared;

  public TestCluster() {
    this(spec -> {});
  }

  public TestCluster(Consumer<ClusterSpec.Builder> adjustment) {
    this.adjustment = adjustment;
  }

  public static ConditionFactory eventually() {
    return Awaitility.await().atMost(PATIENCE).pollInSameThread();
  }

  /** Lets six nodes start on two cores. */
  public static ClusterSpec.Builder forManyNodes(ClusterSpec.Builder spec) {
    return spec.addNodeOptions(QUICK_START).addNodeOptions(List.of("-XX:ActiveProcessorCount=2"));
  }

  /** For a test that plans no election: only a leader's death, and no stall, then voids a grant. */
  public static void outlastingStalls(ClusterSpec.Builder spec) {
    spec.addNodeOptions(List.of(STALL_PATIENCE));
  }

  /** The same for the nodes that a command starts. */
  static ProcessBuilder withNodesThatOutlastStalls(ProcessBuilder command) {
    command.environment().put("JAVA_TOOL_OPTIONS", STALL_PATIENCE);
    return command;
  }

  public static List<String> patients(int count) {
    return IntStream.range(0, count).mapToObj(number -> "patient/" + number).toList();
  }

  public LocalCluster processes() {
    return requireNonNull(processes, "register the cluster with @RegisterExtension");
  }

  /** A new client, which is closed with the cluster. */
  public Fencepost connect() {
    Options patient = Options.DEFAULTS.withTimeout(PATIENCE);
    return closeLater(Fencepost.builder(processes().endpoints()).options(patient).connect());
  }

  /** A connection straight to one database, which is closed with the cluster. */
  public StoreClient store(String database) {
    return closeLater(new StoreClient(processes().process(database).address()));
  }

  public Audit audit() {
    return audit;
  }

  /** A crowd, as yet empty, that writes these entities to every database. */
  public Writers writers(List<String> entities) {
    List<String> databases = processes().databases().stream().map(ClusterProcess::name).toList();
    return new Writers(audit, entities, databases);
  }

  /** For a test that made all its updates through the {@link #audit}. */
  public void assertEveryUpdateArrivedOnceAndInOrder() {
    assertThat(audit.savedUpdates()).isPositive();
    assertThat(audit.checkNoUpdateWasLost()).isEmpty();
    assertThat(audit.checkReads(connect())).isEmpty();
    for (ClusterProcess database : processes().databases()) {
      assertThat(audit.checkHistory(database)).isEmpty();
    }
  }

  /** Runs that command against it, in this process. It must succeed. Returns what it printed. */
  public String command(String... arguments) {
    String dir = "--dir=" + processes().directory();
    return CommandRun.here((Object[]) ObjectArrays.concat(arguments, dir)).assertSucceeded().out();
  }

  /** One that no stall has cut short. */
  public ClusterStatus status() {
    return WholeStatus.of(processes());
  }

  public ClusterStatus.Database statusOf(String database) {
    return status().databases().stream()
        .filter(it -> it.name().equals(database))
        .findFirst()
        .orElseThrow();
  }

  /** Waits until every shard answers, since an incomplete status may show nothing pending. */
  public ClusterStatus.Database completeStatusOf(String database) {
    return eventually()
        .pollDelay(Duration.ZERO)
        .until(() -> statusOf(database), ClusterStatus.Database::complete);
  }

  /** Waits until that node has got all that is committed by now, in each of its replicas. */
  public void awaitLogAt(String node) {
    Map<Integer, Long> committed = new HashMap<>();
    for (ClusterProcess each : processes().nodes()) {
      replicasOn(each.name())
          .forEach(it -> committed.merge(it.getShard(), it.getCommittedIndex(), Math::max));
    }
    eventually()
        .untilAsserted(
            () ->
                assertThat(replicasOn(node))
                    .isNotEmpty()
                    .allMatch(
                        it -> it.getCommittedIndex() >= committed.getOrDefault(it.getShard(), 0L)));
  }

  /** Waits for the node to answer. */
  private List<ReplicaReport> replicasOn(String node) {
    return eventually()
        .pollDelay(Duration.ZERO)
        .until(() -> processes().replicasOn(node), Optional::isPresent)
        .orElseThrow();
  }

  /** Copies the data folder of a node or store that is not running, for {@link #restore}. */
  public void backUp(String name) throws IOException {
    Path data = processes().process(name).data();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, backupOf(name).resolve(data.relativize(file)));
      }
    }
  }

  public void restore(String name) throws IOException {
    wipe(name);
    Files.move(backupOf(name), processes().process(name).data());
  }

  public void swapWithBackup(String name) throws IOException {
    Path data = processes().process(name).data();
    Path aside = Files.move(data, data.resolveSibling(name + ".aside"));
    Files.move(backupOf(name), data);
    Files.move(aside, backupOf(name));
  }

  private Path backupOf(String name) {
    return processes().directory().resolve(name + ".backup");
  }

  /** Expects an alarm about that node's disk beside a restart, and then does as it says. */
  public void overrideTheWaitForTheDiskOf(String node) throws IOException, InterruptedException {
    awaitTheAlarmForTheDiskOf(node);
    CommandRun.of("nodes", "override-guard", "--yes", "--dir=" + processes().directory())
        .assertSucceeded();
  }

  public void awaitTheAlarmForTheDiskOf(String node) {
    String dir = "--dir=" + processes().directory();
    String alarm = "the disk of %s was lost while another node had restarted".formatted(node);
    eventually().until(() -> CommandRun.of("status", dir).out().contains("wait, because " + alarm));
    awaitReadinessForAnOverride(processes());
    eventually()
        .until(() -> placementAt(node).filter(it -> it.getLostDisksCount() > 0).isPresent());
  }

  /** A node's shards answer a while before it opens the placement group and takes commands. */
  static void awaitReadinessForAnOverride(LocalCluster cluster) {
    for (ClusterProcess node : cluster.runningNodes()) {
      eventually()
          .until(
              () ->
                  cluster.replicasOn(node.name()).orElse(List.of()).stream()
                      .anyMatch(it -> it.getShard() == Placement.GROUP));
    }
  }

  private Optional<ReplicaReport> placementAt(String node) {
    return replicasOn(node).stream().filter(it -> it.getShard() == Placement.GROUP).findFirst();
  }

  /** Deletes the data folder of a node or store that is not running. */
  public void wipe(String name) throws IOException {
    delete(processes().process(name).data());
  }

  /** For a test that needs a dead node to stay a voter, however long its other steps take. */
  static ClusterSpec.Builder suspendingNobody(ClusterSpec.Builder spec) {
    return spec.setting("suspend_after_millis", 3_600_000)
        .setting("replace_after_millis", 3_600_000);
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    shared = true;
    start();
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    if (shared) {
      // A node that an earlier test has restarted would void this one's grants some seconds on.
      processes().awaitHandBacks();
    } else {
      start();
    }
  }

  @Override
  public void afterEach(ExtensionContext context) throws Exception {
    keepLogsIfFailed(context);
    if (!shared) {
      stop();
    }
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    keepLogsIfFailed(context);
    stop();
  }

  private void start() throws IOException {
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .databases("records", "pharmacy")
            .shards(SHARDS)
            .nodeHeapMegabytes(NODE_HEAP_MEGABYTES)
            .addNodeOptions(QUICK_START);
    adjustment.accept(spec);
    folder = Files.createTempDirectory("fencepost-test-");
    NodeLogs.watch(folder);
    processes = LocalCluster.start(folder, spec.build());
    // On a starved machine, a node's first status may take longer than a command waits for it.
    processes.status();
  }

  private void stop() throws Exception {
    for (AutoCloseable connection : connections) {
      connection.close();
    }
    if (processes != null) {
      processes.close();
    }
    if (folder != null) {
      try {
        NodeLogs.assertNoneRanOutOfMemory(folder);
      } finally {
        delete(folder);
      }
    }
  }

  private void keepLogsIfFailed(ExtensionContext context) throws IOException {
    if (context.getExecutionException().isEmpty() || folder == null) {
      return;
    }
    if (processes != null) {
      String status = processes.tryStatus().map(Object::toString).orElse("no node answers");
      NodeLogs.attach(context, "The status: " + status);
    }
    String test =
        context.getRequiredTestClass().getSimpleName()
            + context.getTestMethod().map(method -> "." + method.getName()).orElse("");
    Path kept = Files.createDirectories(Path.of("target", "cluster-logs", test));
    try (Stream<Path> logs = Files.list(Files.createDirectories(folder.resolve("logs")))) {
      for (Path log : logs.toList()) {
        Files.copy(log, kept.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private <T extends AutoCloseable> T closeLater(T connection) {
    connections.add(connection);
    return connection;
  }

  private static void delete(Path tree) throws IOException {
    MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
