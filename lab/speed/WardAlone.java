import com.google.protobuf.ByteString;
import io.fencepost.harness.check.DepartmentSchema;
import io.fencepost.harness.workload.Chart;
import io.fencepost.harness.workload.Stay;
import io.fencepost.harness.workload.Workload.Writing;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ConfirmedWrite;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.Usage;
import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.ServerFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Times ordered batches into the ward of peak-ward.json, without a cluster. See `ward-alone`. */
public final class WardAlone {
  private static final int PATIENTS = Integer.getInteger("patients", 100_000);
  private static final int CONNECTIONS = Integer.getInteger("connections", 18);
  private static final int SECONDS = Integer.getInteger("seconds", 5);
  private static final int STATEMENTS_SHOWN = Integer.getInteger("statements", 0);
  private static final double SKEW = 0.65;
  private static final int PORT = Integer.getInteger("port", 6_000);
  private static final int FAR_PORT = PORT + 1;
  private static final long ROUND_TRIP_NANOS = 950_000;

  private record Packet(byte[] bytes, long dueNanos) {}

  /** A target without a stamp is a tool's, which neither holds one nor copies its tokens. */
  private static final class NewCluster implements FenceOwner {
    @Override
    public Usage usage() {
      return Usage.NEW;
    }

    @Override
    public Optional<FenceStamp> stamp() {
      return Optional.of(FenceStamp.newBuilder().setDatabase(1).setFounding(1).build());
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] tokens = new long[PATIENTS];
  private final Stay[] stays = new Stay[PATIENTS];
  private final ArrayDeque<Integer> freeBeds = new ArrayDeque<>(List.of(PATIENTS));
  private final DatabaseServer server;
  private final boolean isPostgres;
  private long lastToken;
  private List<ConfirmedWrite> barrier = List.of();

  private WardAlone(DatabaseServer server) {
    this.server = server;
    isPostgres = server.kind() == DatabaseServer.Kind.POSTGRES;
  }

  /** Takes a folder, POSTGRES or MARIADB, and sizes of batches. */
  public static void main(String[] arguments) throws SQLException {
    Path folder = Path.of(arguments[0]);
    try (DatabaseServer server =
        DatabaseServer.install(
            DatabaseServer.Kind.valueOf(arguments[1]),
            new ServerFolder(folder.resolve("data"), folder.resolve("server.log")),
            new InetSocketAddress("127.0.0.1", PORT),
            /* memoryMegabytes= */ 2_048)) {
      new WardAlone(server).run(Arrays.stream(arguments).skip(2).map(Integer::valueOf).toList());
    }
  }

  private void run(List<Integer> sizes) throws SQLException {
    if (STATEMENTS_SHOWN == 0) {
      server.restart();
    } else if (isPostgres) {
      server.restartWith(
          "--shared_preload_libraries=pg_stat_statements", "--pg_stat_statements.track_planning=on");
      asAdmin("CREATE EXTENSION pg_stat_statements");
    } else {
      server.restartWith("--performance-schema=on");
    }
    inBackground(WardAlone::relay);
    DepartmentSchema.install(server.url(), 0, Writing.WARD);
    try (Target target = Targets.connect(database(), new NewCluster())) {
      target.createTables().join();
      long began = System.nanoTime();
      for (int from = 0; from < PATIENTS; from += 10_000) {
        List<Write> admissions = new ArrayList<>();
        for (int patient = from; patient < Math.min(PATIENTS, from + 10_000); patient++) {
          admissions.add(write(patient, new Stay(patient, motherOf(patient))));
        }
        deliver(target, admissions);
      }
      System.out.printf("%.0f admissions/s%n", PATIENTS * 1e9 / (System.nanoTime() - began));
      for (int size : sizes) {
        time(target, size);
      }
    }
    if (isPostgres) {
      asAdmin("SELECT 0, 0, sum(deadlocks), 'deadlocks' FROM pg_stat_database");
    }
  }

  private void time(Target target, int size) throws SQLException {
    if (STATEMENTS_SHOWN > 0) {
      asAdmin(
          isPostgres
              ? "DO $$ BEGIN PERFORM pg_stat_statements_reset(); END $$"
              : "TRUNCATE performance_schema.events_statements_summary_by_digest");
    }
    Map<Path, long[]> before = threads();
    List<Long> times = new ArrayList<>();
    long total = 0;
    while (total < SECONDS * 1_000_000_000L) {
      List<Write> batch = new ArrayList<>();
      while (batch.size() < size) {
        batch.add(update());
      }
      long began = System.nanoTime();
      deliver(target, batch);
      times.add(System.nanoTime() - began);
      total += times.get(times.size() - 1);
    }
    times.sort(null);
    double rows = (double) size * times.size();
    long[] nanos = new long[3];
    threads()
        .forEach(
            (thread, now) ->
                Arrays.setAll(
                    nanos, i -> nanos[i] + now[i] - before.getOrDefault(thread, new long[3])[i]));
    System.out.printf(
        "batch %d: %.0f rows/s, %.0f ms, slowest %.0f, us a row: server %.0f, client %.0f, wait for a core %.0f%n",
        size,
        rows * 1e9 / total,
        times.get(times.size() / 2) / 1e6,
        times.get(times.size() - 1) / 1e6,
        nanos[0] / rows / 1e3,
        nanos[1] / rows / 1e3,
        nanos[2] / rows / 1e3);
    if (STATEMENTS_SHOWN > 0) {
      System.out.println("us a row, of them planning, calls a batch");
      asAdmin(
          (isPostgres
                  ? "SELECT (total_exec_time + total_plan_time) * 1e3 / %1$s, total_plan_time * 1e3 / %1$s, calls / %2$s.0, query FROM pg_stat_statements"
                  : "SELECT sum_timer_wait / 1e6 / %1$s, 0, count_star / %2$s, digest_text FROM performance_schema.events_statements_summary_by_digest")
              .concat(" ORDER BY 1 DESC LIMIT %3$s")
              .formatted((long) rows, times.size(), STATEMENTS_SHOWN));
    }
  }

  private void deliver(Target target, List<Write> batch) {
    List<Write> open = batch;
    while (!open.isEmpty()) {
      open.set(0, open.get(0).toBuilder().addAllFollows(barrier).build());
      List<Answer> answers = target.apply(open).join();
      List<Write> left = new ArrayList<>();
      Map<Integer, ConfirmedWrite> lastOfLanes = new HashMap<>();
      for (int i = 0; i < open.size(); i++) {
        switch (answers.get(i).getVerdict()) {
          case APPLIED ->
              lastOfLanes.put(
                  answers.get(i).getLane(),
                  ConfirmedWrite.newBuilder()
                      .setEntity(open.get(i).getEntity())
                      .setToken(open.get(i).getToken())
                      .build());
          case VERDICT_UNSPECIFIED -> left.add(open.get(i));
          default -> throw new IllegalStateException(answers.get(i).toString());
        }
      }
      open = left;
      barrier = List.copyOf(lastOfLanes.values());
    }
  }

  private Write update() {
    double share = 1 + random.nextDouble() * (Math.pow(PATIENTS, 1 - SKEW) - 1);
    int patient = (int) Math.pow(share, 1 / (1 - SKEW)) - 1;
    Stay stay = stays[patient];
    if (random.nextDouble() < Stay.MOVING_SHARE) {
      freeBeds.add(stay.bed());
      stay = new Stay(freeBeds.remove(), stay.mother());
    }
    if (random.nextDouble() < Stay.NEW_MOTHER_SHARE) {
      stay = new Stay(stay.bed(), random.nextInt(PATIENTS));
    }
    return write(patient, stay);
  }

  private int motherOf(int patient) {
    return random.nextInt(20) == 0 ? patient - 1 : Stay.NONE;
  }

  private Write write(int patient, Stay stay) {
    long previous = tokens[patient];
    tokens[patient] = ++lastToken;
    stays[patient] = stay;
    String note = Long.toString(random.nextLong(), 36).repeat(random.nextInt(2, 16));
    Chart chart = new Chart(lastToken, 0, stay, "n" + lastToken, random.nextInt(99) + ".5", note);
    return Write.newBuilder()
        .setEntity("patient/" + patient)
        .setValue(ByteString.copyFrom(chart.bytes()))
        .setFirst(previous == 0)
        .setPrevious(previous)
        .setToken(lastToken)
        .setCommittedUs(lastToken)
        .addEvents(
            QueuedEvent.newBuilder()
                .setType("order")
                .setValue(ByteString.copyFrom(Chart.order(lastToken, 0, "adrenaline"))))
        .build();
  }

  private Database database() {
    String options =
        """
        {independent_entities: %s, connections: %d,
         columns: {table: patients_0, key_column: id, key_prefix: "patient/", fields: {write_id: id,
           run: run, bed: bed, mother: mother, name: name, weight: weight, note: note}},
         events: {order: "INSERT INTO orders (patient, token, previous, write_id, run, drug) VALUES (CAST(SUBSTR(:entity, 9) AS %s), :token, :previous, :value.id, :value.run, :value.drug)"}}"""
            .formatted(!Boolean.getBoolean("undeclared"), CONNECTIONS, isPostgres ? "bigint" : "SIGNED");
    return Database.newBuilder()
        .setName("ward")
        .setAddress(server.kind().url("127.0.0.1:" + FAR_PORT))
        .setJdbc(DatabaseSpec.options(options))
        .build();
  }

  private void asAdmin(String sql) throws SQLException {
    try (Connection admin = server.connectAsAdmin();
        var statement = admin.createStatement()) {
      ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
      while (rows != null && rows.next()) {
        System.out.printf(
            "%6.1f %5.1f %7.1f %.150s%n",
            rows.getDouble(1),
            rows.getDouble(2),
            rows.getDouble(3),
            String.valueOf(rows.getString(4)).replaceAll("\\s+", " "));
      }
    }
  }

  /** Holds back what is sent to the server. */
  private static Object relay() throws IOException {
    try (ServerSocket door = new ServerSocket(FAR_PORT, 99, InetAddress.getLoopbackAddress())) {
      while (true) {
        Socket near = door.accept();
        Socket far = new Socket(door.getInetAddress(), PORT);
        near.setTcpNoDelay(true);
        far.setTcpNoDelay(true);
        BlockingQueue<Packet> sent = new LinkedBlockingQueue<>();
        inBackground(() -> far.getInputStream().transferTo(near.getOutputStream()));
        inBackground(
            () -> {
              byte[] buffer = new byte[1 << 16];
              for (int count; (count = near.getInputStream().read(buffer)) >= 0; ) {
                sent.add(new Packet(Arrays.copyOf(buffer, count), System.nanoTime() + ROUND_TRIP_NANOS));
              }
              return null;
            });
        inBackground(
            () -> {
              while (true) {
                Packet next = sent.take();
                LockSupport.parkNanos(next.dueNanos() - System.nanoTime());
                far.getOutputStream().write(next.bytes());
              }
            });
      }
    }
  }

  private static void inBackground(Callable<Object> work) {
    Thread thread = new Thread(new FutureTask<>(work));
    thread.setDaemon(true);
    thread.start();
  }

  /** Of each thread, the nanoseconds that it has run as the server, run as the client, and waited. */
  private static Map<Path, long[]> threads() {
    Map<Path, long[]> threads = new HashMap<>();
    ProcessHandle own = ProcessHandle.current();
    for (ProcessHandle process : Stream.concat(Stream.of(own), own.descendants()).toList()) {
      try (Stream<Path> tasks = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
        for (Path task : tasks.toList()) {
          String[] counts = Files.readString(task.resolve("schedstat")).split(" ");
          long run = Long.parseLong(counts[0]);
          long waited = Long.parseLong(counts[1]);
          if (!process.equals(own)) {
            threads.put(task, new long[] {run, 0, waited});
          } else if (Files.readString(task.resolve("comm")).startsWith("jdbc-")) {
            threads.put(task, new long[] {0, run, waited});
          }
        }
      } catch (IOException | UncheckedIOException ended) {
        continue;
      }
    }
    return threads;
  }
}
