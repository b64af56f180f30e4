package io.fencepost.peers.postgres;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.peer.PeerPlace;
import io.fencepost.harness.peer.PeerServer;
import io.fencepost.peers.Startup;
import io.fencepost.testbed.Postgres;
import io.fencepost.testbed.ServerFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Makes and starts the primary, which has index 0, or a standby. */
final class PostgresSetup {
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
  private final Postgres postgres = new Postgres();
  private final ServerFolder folder;
  private final String data;

  PostgresSetup(PeerPlace place) throws IOException {
    this.place = place;
    this.folder = new ServerFolder(place.data(), place.log());
    this.data = place.data().toString();
  }

  PeerServer start() throws IOException {
    folder.create();
    if (place.index() == 0) {
      postgres.initialize(folder, ROLE, SETTINGS, ACCESS);
    } else {
      copyPrimary();
    }
    layOutLog();
    return PeerServer.of(
        folder.launch(
            List.of(
                postgres.program("postgres"),
                "-D" + data,
                "--listen_addresses=" + place.self().getHost(),
                "--port=" + place.self().getPort(),
                "--cluster_name=" + (place.index() == 0 ? "primary" : "standby" + place.index()),
                "--shared_buffers=" + place.memoryMegabytes() + "MB"),
            postgres.stopSignal()));
  }

  private void copyPrimary() throws IOException {
    HostAndPort primary = place.servers().get(0);
    Startup.await("the primary at " + primary, () -> Schema.ask(primary, "SELECT 1"));
    folder.run(
        postgres.program("pg_basebackup"),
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
      folder.run(
          "dd",
          "if=/dev/zero",
          "of=" + log.resolve(name),
          "bs=8k",
          "count=" + SEGMENT_MEGABYTES * 128,
          "conv=fsync",
          "status=none");
    }
  }
}
