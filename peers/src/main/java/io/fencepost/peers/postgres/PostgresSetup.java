package io.fencepost.peers.postgres;

import static java.nio.file.StandardOpenOption.APPEND;

import com.google.common.net.HostAndPort;
import com.sun.security.auth.module.UnixSystem;
import io.fencepost.harness.peer.PeerPlace;
import io.fencepost.harness.peer.PeerServer;
import io.fencepost.peers.Programs;
import io.fencepost.peers.ServerProcess;
import io.fencepost.peers.Startup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes and starts the primary, which has index 0, or a standby. */
final class PostgresSetup {
  /** PostgreSQL refuses to run as root, so root runs it as nobody. */
  private static final int NOBODY = 65_534;

  private static final int OLDEST_VERSION = 15;
  private static final int NEWEST_VERSION = 30;
  private static final int SEGMENT_MEGABYTES = 16;
  private static final int MOST_READY_SEGMENTS = 384;
  private static final int SEGMENTS_IN_4_GIB = 256;
  private static final int WRITES_IN_A_SEGMENT = 5_000;

  private static final String SETTINGS =
      """
      fsync = on
      synchronous_commit = on
      synchronous_standby_names = 'ANY 1 (standby1, standby2)'
      unix_socket_directories = ''
      dynamic_shared_memory_type = mmap
      max_connections = %d
      wal_buffers = 64MB
      # One standby's copy would recycle the segment that the other's has just begun in.
      wal_keep_size = 256MB
      min_wal_size = 6GB
      max_wal_size = 16GB
      checkpoint_timeout = 30min
      jit = off
      update_process_title = off
      log_min_messages = log
      # The tables start empty, and a plan made then would scan them for ever.
      enable_seqscan = off
      plan_cache_mode = force_generic_plan
      """
          .formatted(PostgresPeer.MOST_CONNECTIONS + 20);

  /** No superuser can connect, since that one could run programs on the server. */
  private static final String ACCESS =
      """
      host postgres bench all trust
      host replication bench all trust
      """;

  private static final String ROLE =
      "CREATE ROLE bench LOGIN REPLICATION IN ROLE pg_checkpoint, pg_monitor;"
          + " GRANT CREATE ON SCHEMA public TO bench";

  private final PeerPlace place;
  private final Path initdb;
  private final String data;
  private final boolean isRoot = new UnixSystem().getUid() == 0;

  PostgresSetup(PeerPlace place) throws IOException {
    List<Path> debianFolders =
        IntStream.iterate(
                NEWEST_VERSION, version -> version >= OLDEST_VERSION, version -> version - 1)
            .mapToObj(version -> Path.of("/usr/lib/postgresql/" + version + "/bin"))
            .toList();
    this.place = place;
    this.initdb = Programs.find("initdb", debianFolders, "postgresql").toRealPath();
    this.data = place.data().toString();
  }

  PeerServer start() throws IOException {
    makeFolder();
    if (place.index() == 0) {
      makePrimary();
    } else {
      copyPrimary();
    }
    layOutLog();
    return launch(
        List.of(
            program("postgres"),
            "-D" + data,
            "--listen_addresses=" + place.self().getHost(),
            "--port=" + place.self().getPort(),
            "--cluster_name=" + (place.index() == 0 ? "primary" : "standby" + place.index()),
            "--shared_buffers=" + place.memoryMegabytes() + "MB"));
  }

  private void makeFolder() throws IOException {
    Files.createDirectory(
        place.data(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (isRoot) {
      Files.setAttribute(place.data(), "unix:uid", NOBODY);
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(place.folder());
      permissions.add(PosixFilePermission.OTHERS_EXECUTE);
      Files.setPosixFilePermissions(place.folder(), permissions);
      if (!launch(List.of("test", "-w", data, "-a", "-x", program("postgres"))).succeeds()) {
        throw new IOException(
            "PostgreSQL runs as nobody, who cannot reach %s or %s; choose another --dir"
                .formatted(data, initdb));
      }
    }
  }

  private void makePrimary() throws IOException {
    run(
        program("initdb"),
        "--pgdata=" + data,
        "--username=postgres",
        "--auth=reject",
        "--no-locale");
    run(
        "sh",
        "-c",
        "echo \"$2\" | \"$0\" --single -D \"$1\" -c exit_on_error=on postgres",
        program("postgres"),
        data,
        ROLE);
    Files.writeString(place.data().resolve("postgresql.conf"), SETTINGS, APPEND);
    Files.writeString(place.data().resolve("pg_hba.conf"), ACCESS);
  }

  private void copyPrimary() throws IOException {
    HostAndPort primary = place.servers().get(0);
    Startup.await("the primary at " + primary, () -> Schema.ask(primary, "SELECT 1"));
    run(
        program("pg_basebackup"),
        "--pgdata=" + data,
        "--host=" + primary.getHost(),
        "--port=" + primary.getPort(),
        "--username=bench",
        "--create-slot",
        "--slot=standby" + place.index(),
        "--write-recovery-conf",
        "--checkpoint=fast");
  }

  /** A server in service recycles its log's segments, where a new one stalls to zero each. */
  private void layOutLog() throws IOException {
    Path log = place.data().resolve("pg_wal");
    long last;
    try (Stream<Path> files = Files.list(log)) {
      last =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.matches("[0-9A-F]{24}"))
              .mapToLong(name -> Long.parseLong(name.substring(16), 16))
              .max()
              .orElseThrow();
    }
    long count = Math.min(MOST_READY_SEGMENTS, place.expectedWrites() / WRITES_IN_A_SEGMENT);
    for (long segment = last + 1; segment <= last + count; segment++) {
      String name =
          "00000001%08X%08X".formatted(segment / SEGMENTS_IN_4_GIB, segment % SEGMENTS_IN_4_GIB);
      run(
          "dd",
          "if=/dev/zero",
          "of=" + log.resolve(name),
          "bs=8k",
          "count=" + SEGMENT_MEGABYTES * 128,
          "conv=fsync",
          "status=none");
    }
  }

  private String program(String name) {
    return initdb.resolveSibling(name).toString();
  }

  private void run(String... command) throws IOException {
    if (!launch(List.of(command)).succeeds()) {
      throw new IOException(command[0] + " failed; see " + place.log());
    }
  }

  /** SIGQUIT has the server end its children and free its shared memory, with no checkpoint. */
  private ServerProcess launch(List<String> command) throws IOException {
    List<String> user =
        isRoot ? List.of("--reuid=" + NOBODY, "--regid=" + NOBODY, "--clear-groups") : List.of();
    return ServerProcess.start(user, command, place.log(), "QUIT");
  }
}
