package io.fencepost.cli;

import io.fencepost.node.Node;
import io.fencepost.node.NodeConfig;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = {
      "Runs one coordinator node in the foreground.",
      "On SIGTERM it hands its shards to other nodes, and then stops."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  $ cat node-1.json",
      "  {\"name\": \"node-1\", \"data\": \"/var/lib/fencepost\",",
      "   \"address\": \"host-a:7400\", \"replication_address\": \"host-a:7401\",",
      "   \"peers\": [\"host-b:7400\", \"host-c:7400\"]}",
      "  $ fencepost node --config node-1.json"
    })
final class NodeCommand implements Runnable {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "See docs/configuration.md.")
  private Path config;

  @Override
  public void run() {
    Node node = Node.start(NodeConfig.read(config));
    Thread stop = new Thread(node::close, "stop");
    Runtime.getRuntime().addShutdownHook(stop);
    try {
      node.whenEnded().join();
    } catch (CompletionException failed) {
      // A node that could not open its shards has nothing to hand over.
      Runtime.getRuntime().removeShutdownHook(stop);
      throw failed;
    }
  }
}
