package io.fencepost.cli.calls;

import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.charter.Charters;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which cluster a command talks to. */
public final class Endpoints {
  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:FENCEPOST_ENDPOINTS:-127.0.0.1:7400}",
      description = "One or more nodes. Default: FENCEPOST_ENDPOINTS, or else 127.0.0.1:7400.")
  private String endpoints;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Talks to the local cluster in this folder instead.")
  private @Nullable Path directory;

  public List<String> addresses() {
    String all = directory == null ? endpoints : LocalCluster.open(directory).endpoints();
    return Stream.of(all.split(",", -1))
        .map(endpoint -> endpoint.strip().replaceAll("^http://|/$", ""))
        .map(address -> Charters.checkAddress("The endpoint", address))
        .toList();
  }
}
