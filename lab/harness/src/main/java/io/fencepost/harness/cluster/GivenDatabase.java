package io.fencepost.harness.cluster;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.JdbcAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;

/** A real database that a local cluster delivers to, but neither starts nor stops. */
public final class GivenDatabase {
  private final String name;
  private final JdbcAddress address;

  private GivenDatabase(String name, JdbcAddress address) {
    this.name = name;
    this.address = address;
  }

  /** Reads {@code name=jdbc:...}, where the URL may have the parameter {@code password}. */
  static GivenDatabase parse(String spec) {
    Database database = DatabaseSpec.parse(spec);
    var given = new GivenDatabase(database.getName(), JdbcAddress.parse(database.getAddress()));
    DatabaseSpec.checkedAsNew(database.toBuilder().setAddress(given.url()).build());
    return given;
  }

  public String name() {
    return name;
  }

  /** Without the password. */
  public String url() {
    return address.withoutPassword();
  }

  /** Moves any password to a file for this user alone, and gives what {@code init} must be told. */
  List<String> savePassword(ClusterFolder folder) throws IOException {
    Optional<String> password = address.password();
    if (password.isEmpty()) {
      return List.of();
    }
    Path file = folder.password(name);
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, password.get());
    Files.write(Path.of(file + ".hosts"), address.hostsWithPorts());
    JdbcOptions options = JdbcOptions.newBuilder().setPasswordFile(file.toString()).build();
    Files.writeString(folder.config(name), DatabaseSpec.toJson(options) + "\n");
    return List.of("--options=" + name + "=" + folder.config(name));
  }

  @Override
  public String toString() {
    return name + "=" + url();
  }
}
