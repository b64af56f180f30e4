package io.fencepost.cli.entity;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that read and write entities. */
public final class ClientOptions {
  @Mixin private Endpoints endpoints;

  @Option(
      names = "--timeout-seconds",
      paramLabel = "N",
      defaultValue = "15",
      description = "How long to wait for a leader, and for the lock. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  public Endpoints endpoints() {
    return endpoints;
  }

  public Fencepost connect() {
    return Fencepost.connect(String.join(",", endpoints.addresses()));
  }

  public Options options() {
    return Options.DEFAULTS.withTimeout(Duration.ofSeconds(timeoutSeconds));
  }
}
