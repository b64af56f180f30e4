package io.fencepost.testbed;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A private PostgreSQL or MariaDB on a loopback port, which syncs every commit. It holds the empty
 * database {@code hospital}, whose owner {@code fencepost} needs no password. It ends with this
 * JVM, however that ends.
 */
public final class DatabaseServer implements AutoCloseable {
  public enum Kind {
    POSTGRES("postgresql"),
    MARIADB("mariadb");

    private final String scheme;

    Kind(String scheme) {
      this.scheme = scheme;
    }

    /** Reaches the database of such a server at {@code host:port}, as its owner. */
    public String url(String address) {
      return url(address, OWNER);
    }

    private String url(String address, String user) {
      return "jdbc:%s://%s/hospital?user=%s".formatted(scheme, address, user);
    }
  }

  private static final String OWNER = "fencepost";
  private static final int SMALL_MEMORY_MEGABYTES = 32;
  private static final Duration LONGEST_START = Duration.ofMinutes(3);
  private static final Duration POLL = Duration.ofMillis(20);

  // Local clusters and outgoing connections, which could take a dead server's port, stay above.
  private static final int FREE_PORTS_FROM = 6_100;
  private static final int FREE_PORTS_UNTIL = 9_000;

  private final Kind kind;
  private final Engine engine;
  private final ServerFolder folder;
  private final InetSocketAddress address;
  private final int memoryMegabytes;
  private final String adminPassword;

  private @Nullable ServerProcess process;
  private @Nullable Freeze freeze;
  private @Nullable ServerSocket claim;

  private DatabaseServer(
      Kind kind,
      ServerFolder folder,
      InetSocketAddress address,
      int memoryMegabytes,
      String adminPassword)
      throws IOException {
    this.adminPassword = adminPassword;
    this.kind = kind;
    this.engine = kind == Kind.POSTGRES ? new Postgres() : new MariaDb();
    this.folder = folder;
    this.address = address;
    this.memoryMegabytes = memoryMegabytes;
  }

  /** Starts a small server on a free port, with its files below {@code folder}. */
  public static DatabaseServer start(Kind kind, Path folder) {
    DatabaseServer server = install(kind, filesBelow(folder, kind));
    server.restart();
    return server;
  }

  /** Makes the files of a small server on a free port. */
  public static DatabaseServer install(Kind kind, ServerFolder folder) {
    ServerSocket claim = claimPort();
    var address = new InetSocketAddress("127.0.0.1", claim.getLocalPort() - 1);
    DatabaseServer server = install(kind, folder, address, SMALL_MEMORY_MEGABYTES);
    server.claim = claim;
    return server;
  }

  /** Makes a server's files, but leaves it to {@link #launch} to start it. */
  public static DatabaseServer install(
      Kind kind, ServerFolder folder, InetSocketAddress address, int memoryMegabytes) {
    try {
      var server =
          new DatabaseServer(kind, folder, address, memoryMegabytes, UUID.randomUUID().toString());
      folder.create();
      server.engine.install(folder, server.adminPassword);
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Starts an asynchronous standby of this PostgreSQL, with its files below {@code parent}. */
  public DatabaseServer startStandby(Path parent) {
    ServerFolder files = filesBelow(parent, kind);
    ServerSocket itsClaim = claimPort();
    var itsAddress = new InetSocketAddress("127.0.0.1", itsClaim.getLocalPort() - 1);
    try {
      var standby = new DatabaseServer(kind, files, itsAddress, memoryMegabytes, adminPassword);
      standby.claim = itsClaim;
      files.create();
      files.run(
          new Postgres().program("pg_basebackup"),
          "--dbname=host=127.0.0.1 port=%d user=admin password=%s".formatted(port(), adminPassword),
          "--pgdata=" + files.data(),
          "--checkpoint=fast",
          "--no-sync",
          "--write-recovery-conf");
      standby.restart();
      return standby;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** From now on this standby gets nothing more, as if its link were cut. */
  public void stopFollowing() {
    restartWith("--primary_conninfo=");
  }

  /** Returns once this standby takes writes. */
  public void promote() throws SQLException {
    try (Connection connection = connectAsAdmin();
        Statement statement = connection.createStatement()) {
      statement.execute("SELECT pg_promote()");
    }
  }

  public Kind kind() {
    return kind;
  }

  public int port() {
    return address.getPort();
  }

  /** Reaches the database as its owner. */
  public String url() {
    return url(OWNER);
  }

  /** For a user that the administrator has made, whose password the caller adds. */
  public String url(String user) {
    return kind.url("127.0.0.1:" + port(), user);
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(url());
  }

  /** With every right: to make users, change settings and end others' sessions. */
  public Connection connectAsAdmin() throws SQLException {
    return DriverManager.getConnection(url("admin") + "&password=" + adminPassword);
  }

  /** Runs statements as the owner, each in a transaction of its own. */
  public void execute(String... statements) {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  public synchronized boolean isRunning() {
    return process != null && process.process().isAlive();
  }

  /** Kills the server if it runs, starts it on the same files and port, and waits for it. */
  public synchronized void restart() {
    launch(Map.of());
    unchecked(this::awaitConnection);
  }

  /** The same with further arguments, which last until the next start. */
  public synchronized void restartWith(String... arguments) {
    launch(Map.of(), List.of(arguments));
    unchecked(this::awaitConnection);
  }

  /** The same with further environment variables, but returns its main process at once. */
  public synchronized ProcessHandle launch(Map<String, String> environment) {
    return launch(environment, List.of());
  }

  private synchronized ProcessHandle launch(
      Map<String, String> environment, List<String> arguments) {
    kill();
    List<String> command = new ArrayList<>(List.of("env"));
    environment.forEach((name, value) -> command.add(name + "=" + value));
    command.addAll(engine.command(folder, address, memoryMegabytes));
    command.addAll(arguments);
    unchecked(() -> process = folder.launch(command, engine.stopSignal()));
    return requireNonNull(process).process();
  }

  /** False while it is down or recovering. */
  public boolean answers() {
    try {
      connectAsAdmin().close();
      return true;
    } catch (SQLException notYet) {
      return false;
    }
  }

  /** SIGKILL for the server and all its children at once. Returns when they have ended. */
  public synchronized void kill() {
    if (isRunning()) {
      freeze();
      List<ProcessHandle> all = requireNonNull(freeze).processes();
      all.forEach(ProcessHandle::destroyForcibly);
      while (all.stream().anyMatch(DatabaseServer::holdsFiles)) {
        LockSupport.parkNanos(POLL.toNanos());
      }
      requireNonNull(process).close();
      unchecked(() -> engine.tidy(folder));
    }
    thaw();
  }

  /** SIGSTOP for the server and all its children. Connections stay open, and nothing answers. */
  public synchronized void freeze() {
    if (freeze == null && isRunning()) {
      unchecked(() -> freeze = new Freeze(requireNonNull(process).process()));
    }
  }

  public synchronized void thaw() {
    if (freeze != null) {
      unchecked(freeze::end);
      freeze = null;
    }
  }

  /** Copies the files to a new folder, like a disk's snapshot: a running server stands still. */
  public synchronized void copyTo(Path copy) {
    freeze();
    try {
      unchecked(() -> folder.run("cp", "-aT", folder.data().toString(), copy.toString()));
    } finally {
      thaw();
    }
  }

  /** Kills the server, and starts it on a copy that {@link #copyTo} made. */
  public synchronized void restoreFrom(Path copy) {
    kill();
    String data = folder.data().toString();
    unchecked(
        () -> {
          folder.run("find", data, "-mindepth", "1", "-delete");
          folder.run("cp", "-aT", copy.toString(), data);
          Files.deleteIfExists(folder.data().resolve("postmaster.pid"));
        });
    restart();
  }

  /** Leaves the files to whoever owns the folder. */
  @Override
  public void close() {
    kill();
    if (claim != null) {
      unchecked(claim::close);
    }
  }

  private static ServerFolder filesBelow(Path folder, Kind kind) {
    Path own = folder.toAbsolutePath().resolve(kind.name() + "-" + UUID.randomUUID());
    return new ServerFolder(own.resolve("data"), own.resolve("server.log"));
  }

  private void awaitConnection() throws IOException {
    long deadline = System.nanoTime() + LONGEST_START.toNanos();
    while (!answers()) {
      if (!isRunning() || System.nanoTime() - deadline > 0) {
        kill();
        throw new IOException(
            "%s did not start at %s:\n%s".formatted(kind, address, folder.endOfLog()));
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** An ended orphan seems alive until it is collected, which in a container may be never. */
  private static boolean holdsFiles(ProcessHandle process) {
    return process.isAlive() && Files.exists(Path.of("/proc/" + process.pid() + "/cwd"));
  }

  /** Listening on the port above a free one keeps other tests away, also while it is unused. */
  private static ServerSocket claimPort() {
    for (int tried = FREE_PORTS_FROM; tried < FREE_PORTS_UNTIL; tried++) {
      int port = ThreadLocalRandom.current().nextInt(FREE_PORTS_FROM, FREE_PORTS_UNTIL) & ~1;
      try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return new ServerSocket(port + 1, 1, socket.getInetAddress());
      } catch (IOException taken) {
        continue;
      }
    }
    throw new IllegalStateException("no port is free for a database server");
  }

  private interface FileWork {
    void run() throws IOException;
  }

  private static void unchecked(FileWork work) {
    try {
      work.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
