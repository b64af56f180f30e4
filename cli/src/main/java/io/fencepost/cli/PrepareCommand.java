package io.fencepost.cli;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.node.Node;
import io.fencepost.node.NodeConfig;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.targets.store.HistoryMode;
import io.fencepost.targets.store.StoreServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/**
 * Goes through a node's life in this process, so that the JVM has loaded what a start needs. The
 * launcher has the JVM archive those classes when it exits (journal/restart.md).
 */
@Command(
    name = "prepare",
    description = {
      "Makes nodes start seconds sooner, by archiving their classes beside the program.",
      "Run it after installing or updating Fencepost or Java, as the owner of the program's files."
          + " It runs a throwaway node on loopback, and touches no cluster."
    })
final class PrepareCommand implements Callable<Integer> {
  private static final String PATCH =
      "{\"parts\": {\"lab\": [{\"op\": \"increment\", \"path\": \"/visits\", \"value\": 1}]}}";

  @Override
  public Integer call() throws IOException {
    TempFolder.requireFitForLibraries();
    Path folder = Files.createTempDirectory("fencepost-prepare-");
    try (StoreServer store =
        StoreServer.start(folder.resolve("store"), "127.0.0.1:0", HistoryMode.OFF)) {
      NodeConfig config = configIn(folder);
      String address = config.member().getAddress();
      try (Node unused = Node.start(config, () -> config)) {
        run("init", "--nodes=" + address, "--databases=lab=" + store.address());
        run("patch", "--endpoints=" + address, "patient", PATCH);
      }
      try (Node unused = Node.start(config, () -> config)) {
        run("patch", "--endpoints=" + address, "patient", PATCH);
        run("status", "--endpoints=" + address);
      }
      // The command line loads only the command that is named.
      Main.commandLine("node").getUsageMessage();
    } finally {
      DurableFiles.deleteTree(folder);
    }
    return 0;
  }

  private static NodeConfig configIn(Path folder) throws IOException {
    InetAddress loopback = InetAddress.getByName("127.0.0.1");
    try (ServerSocket api = new ServerSocket(0, 1, loopback);
        ServerSocket replication = new ServerSocket(0, 1, loopback)) {
      return NodeConfig.of(
          Map.of(
              "name",
              "prepare",
              "data",
              folder.resolve("node").toString(),
              "address",
              "127.0.0.1:" + api.getLocalPort(),
              "replication_address",
              "127.0.0.1:" + replication.getLocalPort(),
              "peers",
              List.of(),
              "settings",
              Map.of("snapshot_bytes", 1)));
    }
  }

  private static void run(String... arguments) {
    checkState(
        Main.commandLine(arguments).execute(arguments) == 0,
        "Its own %s failed. Nodes work without this step, and only start more slowly.",
        arguments[0]);
  }
}
