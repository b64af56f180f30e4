package io.fencepost.testbed;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** This machine's MariaDB. */
final class MariaDb implements Engine {
  private static final int LEAST_LOG_MEGABYTES = 16;

  /** The owner may make further databases, but cannot touch files or accounts. */
  private static final String ACCOUNTS =
      """
      FLUSH PRIVILEGES;
      CREATE USER admin IDENTIFIED BY '%s';
      GRANT ALL ON *.* TO admin WITH GRANT OPTION;
      CREATE DATABASE hospital CHARACTER SET utf8mb4;
      CREATE USER fencepost;
      GRANT ALL ON `hospital%%`.* TO fencepost;
      """;

  private final Path server = find("mariadbd");

  @Override
  public void install(ServerFolder folder, String adminPassword) throws IOException {
    Path accounts = Files.createTempFile("fencepost-accounts", ".sql");
    try {
      Files.writeString(accounts, ACCOUNTS.formatted(adminPassword));
      folder.run(
          find("mariadb-install-db").toString(),
          "--no-defaults",
          "--datadir=" + folder.data(),
          "--skip-test-db",
          "--skip-name-resolve",
          "--extra-file=" + accounts,
          "--tmpdir=" + folder.data(),
          "--innodb-log-file-size=" + LEAST_LOG_MEGABYTES + "M");
    } finally {
      Files.delete(accounts);
    }
  }

  /** Files are written and then synced, in calls that a test's preloaded library can see. */
  @Override
  public List<String> command(ServerFolder folder, InetSocketAddress address, int memoryMegabytes) {
    return List.of(
        server.toString(),
        "--no-defaults",
        "--datadir=" + folder.data(),
        "--tmpdir=" + folder.data(),
        "--socket=mariadb.sock",
        "--bind-address=" + address.getHostString(),
        "--port=" + address.getPort(),
        "--skip-name-resolve",
        "--max-connections=500",
        "--character-set-server=utf8mb4",
        "--innodb-flush-log-at-trx-commit=1",
        "--innodb-flush-method=fsync",
        "--innodb-use-native-aio=0",
        "--innodb-buffer-pool-size=" + memoryMegabytes + "M",
        "--innodb-log-file-size=" + Math.max(LEAST_LOG_MEGABYTES, memoryMegabytes / 2) + "M");
  }

  @Override
  public String stopSignal() {
    return "KILL";
  }

  private static Path find(String program) {
    return Programs.find(program, List.of(Path.of("/usr/sbin")), "mariadb-server");
  }
}
