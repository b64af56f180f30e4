package io.fencepost.testbed;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The newest PostgreSQL on this machine. */
public final class Postgres implements Engine {
  private static final int OLDEST_VERSION = 15;
  private static final int NEWEST_VERSION = 30;
  private static final int SHARED_MEMORY_LINE = 6;

  private static final String SETTINGS =
      """
      fsync = on
      synchronous_commit = on
      unix_socket_directories = ''
      dynamic_shared_memory_type = mmap
      max_connections = 500
      max_wal_size = 8GB
      checkpoint_timeout = 15min
      track_commit_timestamp = on
      """;

  /** A superuser can run programs on the server, so only the database's owner needs no password. */
  private static final String ACCESS =
      """
      host all fencepost all trust
      host all all all scram-sha-256
      host replication admin all scram-sha-256
      """;

  private static final String ACCOUNTS =
      """
      CREATE ROLE admin LOGIN SUPERUSER PASSWORD '%s'
      CREATE ROLE fencepost LOGIN CREATEDB
      CREATE DATABASE hospital OWNER fencepost""";

  private final Path initdb;

  public Postgres() throws IOException {
    List<Path> debianFolders =
        IntStream.iterate(
                NEWEST_VERSION, version -> version >= OLDEST_VERSION, version -> version - 1)
            .mapToObj(version -> Path.of("/usr/lib/postgresql/" + version + "/bin"))
            .toList();
    this.initdb = Programs.find("initdb", debianFolders, "postgresql").toRealPath();
  }

  public String program(String name) {
    return initdb.resolveSibling(name).toString();
  }

  /** Fills an empty folder, and runs the statements in it, one to a line, as the superuser. */
  public void initialize(ServerFolder folder, String statements, String settings, String access)
      throws IOException {
    String data = folder.data().toString();
    folder.run(
        program("initdb"),
        "--pgdata=" + data,
        "--username=postgres",
        "--auth=reject",
        "--no-locale",
        "--encoding=UTF8",
        "--no-sync");
    folder.run(
        "sh",
        "-c",
        "echo \"$2\" | \"$0\" --single -F -D \"$1\" -c exit_on_error=on postgres",
        program("postgres"),
        data,
        statements);
    Files.writeString(folder.data().resolve("postgresql.conf"), settings, APPEND);
    Files.writeString(folder.data().resolve("pg_hba.conf"), access);
  }

  @Override
  public void install(ServerFolder folder, String adminPassword) throws IOException {
    initialize(folder, ACCOUNTS.formatted(adminPassword), SETTINGS, ACCESS);
  }

  @Override
  public List<String> command(ServerFolder folder, InetSocketAddress address, int memoryMegabytes) {
    return List.of(
        program("postgres"),
        "-D" + folder.data(),
        "--listen_addresses=" + address.getHostString(),
        "--port=" + address.getPort(),
        "--shared_buffers=" + memoryMegabytes + "MB");
  }

  /** The server ends its children and frees its shared memory, with no checkpoint. */
  @Override
  public String stopSignal() {
    return "QUIT";
  }

  @Override
  public void tidy(ServerFolder folder) throws IOException {
    Path lock = folder.data().resolve("postmaster.pid");
    List<String> lines = Files.exists(lock) ? Files.readAllLines(lock) : List.of();
    if (lines.size() > SHARED_MEMORY_LINE) {
      String segment = lines.get(SHARED_MEMORY_LINE).replaceAll(".* ", "");
      folder.launch(List.of("ipcrm", "-m", segment), "KILL").succeeds();
    }
    Files.deleteIfExists(lock);
  }
}
