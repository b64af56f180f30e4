package io.fencepost.cli.entity;

import com.google.common.base.Splitter;
import io.fencepost.client.Options;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which parts a command fetches, and for whom it acts. */
final class CallOptions {
  @Option(
      names = "--only",
      paramLabel = "DATABASES",
      description =
          "Fetches just these parts, with commas between them. An empty list fetches none.")
  private @Nullable String databases;

  @Option(
      names = "--actor",
      paramLabel = "NAME",
      defaultValue = "",
      description = "For whom you act. The databases' statements and the access log get it.")
  private String actor;

  Options addTo(Options usual) {
    Options options = usual.withActor(actor);
    return databases == null
        ? options
        : options.withOnly(
            Splitter.on(',').omitEmptyStrings().splitToList(databases).toArray(String[]::new));
  }
}
