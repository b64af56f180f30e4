package io.fencepost.examples.tour;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.cli.Main;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.DatabaseServer.Kind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Three nodes and private database servers, which go with their folder when the JVM ends. */
final class Hospital {
  private static final int NODE_HEAP_MEGABYTES = 512;

  final Department pharmacy;
  final Department billing;
  final Department admissions;

  private final List<CompletableFuture<DatabaseServer>> servers = new CopyOnWriteArrayList<>();
  private final Path folder;
  private final LocalCluster cluster;

  Hospital() throws IOException {
    folder = Files.createTempDirectory("fencepost-example-");
    var postgres = start(Kind.POSTGRES);
    var mariaDb = start(Kind.MARIADB);
    var secondPostgres = start(Kind.POSTGRES);
    servers.addAll(List.of(postgres, mariaDb, secondPostgres));
    Runtime.getRuntime().addShutdownHook(new Thread(this::cleanUp));
    // A cluster has at least one database. This one stands for those that have moved already.
    var spec = ClusterSpec.builder().databases(List.of("records")).shards(3);
    // The tour is too short for the optimising compiler to earn its cores back.
    spec.addNodeOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"));
    cluster =
        LocalCluster.start(
            folder.resolve("cluster"), spec.nodeHeapMegabytes(NODE_HEAP_MEGABYTES).build());
    pharmacy = new Department("pharmacy", postgres.join());
    billing = new Department("billing", mariaDb.join());
    admissions = new Department("admissions", secondPostgres.join());
  }

  String endpoints() {
    return cluster.endpoints();
  }

  void add(Department department, String url, String flags) throws IOException {
    String name = department.name();
    Path options = write(name + ".json", department.file("options.json"));
    Path password = savePassword(name, Department.PASSWORD);
    String command =
        "database add %1$s URL --options %1$s.json --password-file FILE%2$s".formatted(name, flags);
    System.out.println("  $ fencepost " + command);
    List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.set(words.indexOf("URL"), url);
    words.set(words.indexOf("FILE"), password.toString());
    words.set(words.indexOf(name + ".json"), options.toString());
    fencepost(0, words);
  }

  void run(String command) {
    run(0, command);
  }

  String run(int exitCode, String command) {
    System.out.println("  $ fencepost " + command);
    return fencepost(exitCode, List.of(command.split(" ", -1)));
  }

  /** The ends of the nodes' logs, which go with the folder. */
  void printLogs() {
    cluster.nodes().forEach(node -> System.err.println(cluster.logTail(node.name())));
  }

  /** An asynchronous one, of admissions. */
  DatabaseServer startStandby() {
    var standby = CompletableFuture.completedFuture(admissions.server().startStandby(folder));
    servers.add(standby);
    return standby.join();
  }

  /** Leaves a file where the commands, and the nodes, can read it. */
  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  /** Nodes take passwords only from the folder that their own config file names. */
  private Path savePassword(String database, String password) throws IOException {
    return Files.writeString(cluster.passwordFile(database), password);
  }

  /** Runs the fencepost command, in this JVM to save its start, and gives what it printed. */
  String fencepost(int expectedExitCode, List<String> arguments) {
    String[] all =
        Stream.concat(arguments.stream(), Stream.of("--endpoints", endpoints()))
            .toArray(String[]::new);
    PrintStream out = System.out;
    PrintStream err = System.err;
    var output = new ByteArrayOutputStream();
    try (var both = new PrintStream(output, true, UTF_8)) {
      System.setOut(both);
      System.setErr(both);
      int exitCode = Main.commandLine().execute(all);
      checkState(exitCode == expectedExitCode, "%s gave %s:\n%s", arguments, exitCode, output);
      return output.toString(UTF_8);
    } finally {
      System.setOut(out);
      System.setErr(err);
    }
  }

  private CompletableFuture<DatabaseServer> start(Kind kind) {
    return CompletableFuture.supplyAsync(
        () -> DatabaseServer.start(kind, folder), work -> new Thread(work).start());
  }

  private void cleanUp() {
    // After Ctrl-C the tour goes on, and would complain of all that is taken from it.
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {});
    LocalCluster.killAllBeforeExit();
    // A server that failed to start has nothing to close.
    servers.forEach(it -> it.thenAccept(DatabaseServer::close).exceptionally(e -> null).join());
    try {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
