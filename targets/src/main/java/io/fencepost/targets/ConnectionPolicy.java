package io.fencepost.targets;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.store.DividedStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node's own config file lets a database's description make it do. A description arrives
 * over the network, and would otherwise choose both a file of the node's and a host to send it to.
 *
 * @param passwordFolder where passwords, client keys and certificates may be read from
 * @param passwordVariables the environment variables that may be read as passwords
 * @param tls the node's own, for its ports and its calls to other nodes and to stand-in stores
 */
public record ConnectionPolicy(
    Optional<Path> passwordFolder,
    Set<String> passwordVariables,
    AllowedHosts hosts,
    Optional<Tls> tls) {
  /** For a config file that says nothing: any host, and no passwords. */
  public static final ConnectionPolicy DEFAULT =
      new ConnectionPolicy(Optional.empty(), Set.of(), AllowedHosts.ANY);

  private static final String FLAWED =
      "Its URL is refused. %s Change it with `fencepost database set NAME URL`.";

  private static final Logger LOG = LoggerFactory.getLogger(ConnectionPolicy.class);

  public ConnectionPolicy(
      Optional<Path> passwordFolder, Set<String> passwordVariables, AllowedHosts hosts) {
    this(passwordFolder, passwordVariables, hosts, Optional.empty());
  }

  /** A database that is refused behaves as one that is down, so its updates are kept for it. */
  public Target connect(Database database, FenceOwner owner) {
    return connect(database, owner, Targets.IN_A_MOMENT);
  }

  /**
   * The same for a node's shards, whose calls share transactions.
   *
   * @param gathering runs a task once the other shards have had time to join a call
   */
  public Target connect(Database database, FenceOwner owner, Executor gathering) {
    if (database.getRestoreStage() == Database.RestoreStage.DRILL) {
      return new RefusedTarget("A drill touches no database.");
    } else if (DatabaseSpec.awaitsResuming(database)) {
      return new RefusedTarget("It waits for `fencepost backup resume`.");
    }
    try {
      Optional<String> refusal = refusal(database);
      refusal.ifPresent(why -> LOG.warn("Refused to connect to {}: {}", database.getName(), why));
      return refusal
          .<Target>map(RefusedTarget::new)
          .orElseGet(() -> Targets.connect(database, owner, tls, gathering));
    } catch (IllegalArgumentException unusable) {
      // An older version may have listed it. It would otherwise stop every node, at every start.
      return new RefusedTarget(
          "Its address cannot be used. Change it with `fencepost database set`.");
    }
  }

  /** It looks at no file, so it tells nobody which ones exist. */
  Optional<String> refusal(Database database) {
    if (!DatabaseSpec.isJdbc(database.getAddress())) {
      return refusedHost(DividedStore.storesOf(database.getAddress()));
    }
    JdbcAddress address = JdbcAddress.parse(database.getAddress());
    return refusedHost(address.hostsWithPorts())
        .or(() -> refusedPassword(database.getJdbc()))
        .or(() -> address.flaw().map(FLAWED::formatted))
        .or(
            () ->
                address.files().stream()
                    .flatMap(file -> refusedCredential("file in the URL", file).stream())
                    .findFirst());
  }

  private Optional<String> refusedHost(List<String> addresses) {
    return addresses.stream()
        .filter(address -> !hosts.allows(address))
        .findFirst()
        .map(AllowedHosts::refusal);
  }

  private Optional<String> refusedPassword(JdbcOptions options) {
    if (options.hasPasswordEnv() && !passwordVariables.contains(options.getPasswordEnv())) {
      return Optional.of(
          "The variable %s is not among the password_variables in this node's config file."
              .formatted(options.getPasswordEnv()));
    }
    return options.hasPasswordFile()
        ? refusedCredential("password_file", options.getPasswordFile())
        : Optional.empty();
  }

  /** A link in the folder is followed, since only the node's operator can have put it there. */
  private Optional<String> refusedCredential(String what, String file) {
    if (passwordFolder.isEmpty()) {
      return Optional.of(
          "This node reads no %s, since its config file names no password_folder.".formatted(what));
    }
    Path path = Path.of(file);
    return path.equals(path.normalize()) && path.startsWith(passwordFolder.get())
        ? Optional.empty()
        : Optional.of(
            "The %s is not in %s, which is the password_folder in this node's config file."
                .formatted(what, passwordFolder.get()));
  }
}
