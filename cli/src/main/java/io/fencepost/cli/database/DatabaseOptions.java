package io.fencepost.cli.database;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.DatabaseSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a database with a JDBC URL. */
final class DatabaseOptions {
  @Option(
      names = "--options",
      paramLabel = "FILE",
      description = "All options as JSON: see docs/configuration.md. The flags below go before it.")
  private @Nullable Path file;

  @Option(names = "--user", paramLabel = "NAME", description = "Whom the nodes connect as.")
  private @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "PATH",
      description = "A file on every node that holds the password.")
  private @Nullable String passwordFile;

  @Option(
      names = "--password-env",
      paramLabel = "VARIABLE",
      description = "A variable in every node's environment that holds the password.")
  private @Nullable String passwordEnv;

  @Option(names = "--connections", paramLabel = "N", description = "From each node.")
  private @Nullable Integer connections;

  @Option(
      names = "--fence-table",
      paramLabel = "TABLE",
      description = "Where each entity's token is kept.")
  private @Nullable String fenceTable;

  /** A file replaces all the options that the database had, and a flag only its own. */
  Database appliedTo(Database.Builder database) throws IOException {
    if (passwordFile != null && passwordEnv != null) {
      throw new IllegalArgumentException("Give either --password-file or --password-env.");
    }
    JdbcOptions.Builder options =
        (file == null ? database.getJdbc() : DatabaseSpec.options(file)).toBuilder();
    Optional.ofNullable(user).ifPresent(options::setUser);
    Optional.ofNullable(passwordFile).ifPresent(options::setPasswordFile);
    Optional.ofNullable(passwordEnv).ifPresent(options::setPasswordEnv);
    Optional.ofNullable(connections).ifPresent(options::setConnections);
    Optional.ofNullable(fenceTable).ifPresent(options::setFenceTable);
    database.clearJdbc();
    if (options.build().getSerializedSize() > 0) {
      database.setJdbc(options);
    }
    return DatabaseSpec.checkedAsNew(database.build());
  }
}
