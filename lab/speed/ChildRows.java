import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.ServerFolder;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/** Times lists of several sizes through one connection. See `child-rows`. */
public final class ChildRows {
  private static final long NANOS = Long.getLong("seconds", 3) * 1_000_000_000;
  private static final String WAYS = System.getProperty("ways", "COLUMN,CHILDREN,PROCEDURE");
  private static final int ROWS = 100_000;
  private static final int ELEMENTS_OF_A_BATCH = 20_000;

  private enum Way {
    COLUMN("columns: {table: patients, key_column: id, fields: {name: name, doses: doses}}"),
    CHILDREN(
        """
        columns: {table: patients, key_column: id, fields: {name: name}, children: {
          doses: {table: doses, parent_column: patient, key_column: drug, fields: {mg: mg}}}}"""),
    PROCEDURE(
        """
        statements: {write: "CALL put(CAST(:entity AS int), :value)",
          read: "SELECT json_build_object('name', name, 'doses', (SELECT json_agg(json_build_object('drug', drug, 'mg', mg) ORDER BY drug) FROM doses WHERE patient = id)) FROM patients WHERE id = CAST(:entity AS int)",
          keys: "SELECT CAST(id AS text) FROM patients WHERE :after = '' OR id > CAST(NULLIF(:after, '') AS int) ORDER BY id LIMIT :limit"}""");

    final String options;

    Way(String options) {
      this.options = options;
    }
  }

  private static final String PUT =
      """
      CREATE OR REPLACE PROCEDURE put(p int, v jsonb) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO patients (id, name) VALUES (p, v->>'name') ON CONFLICT (id) DO UPDATE SET name = excluded.name;
        DELETE FROM doses WHERE patient = p AND drug NOT IN (SELECT drug FROM jsonb_to_recordset(v->'doses') AS e(drug int));
        INSERT INTO doses AS t SELECT p, drug, mg FROM jsonb_to_recordset(v->'doses') AS e(drug int, mg int)
          ON CONFLICT (patient, drug) DO UPDATE SET mg = excluded.mg WHERE t.mg <> excluded.mg;
      END $$""";

  private final SplittableRandom random = new SplittableRandom(1);
  private final Target target;
  private final int[][] doses;
  private final long[] tokens;
  private final int batch;

  private ChildRows(Target target, int elements) {
    this.target = target;
    doses = new int[Math.max(10, ROWS / elements)][elements];
    tokens = new long[doses.length];
    batch = Math.max(1, Math.min(1_000, ELEMENTS_OF_A_BATCH / elements));
  }

  /** Takes a folder, POSTGRES or MARIADB, and sizes of lists. */
  public static void main(String[] arguments) {
    Path folder = Path.of(arguments[0]);
    try (DatabaseServer server =
        DatabaseServer.install(
            DatabaseServer.Kind.valueOf(arguments[1]),
            new ServerFolder(folder.resolve("data"), folder.resolve("server.log")),
            new InetSocketAddress("127.0.0.1", 6_000),
            /* memoryMegabytes= */ 512)) {
      server.restart();
      for (String elements : Arrays.copyOfRange(arguments, 2, arguments.length)) {
        for (String way : WAYS.split(",")) {
          time(server, Way.valueOf(way), Integer.parseInt(elements));
        }
      }
    }
  }

  private static void time(DatabaseServer server, Way way, int elements) {
    boolean isPostgres = server.kind() == DatabaseServer.Kind.POSTGRES;
    if (way == Way.PROCEDURE && !isPostgres) {
      return;
    }
    server.execute(
        "DROP TABLE IF EXISTS doses, patients, fencepost_fence, fencepost_fence_deleted, fencepost_fence_owner, fencepost_fence_sync",
        "CREATE TABLE patients (id int PRIMARY KEY, name varchar(20), doses %s)"
            .formatted(isPostgres ? "jsonb" : "json"),
        "CREATE TABLE doses (patient int, drug int, mg int, PRIMARY KEY (patient, drug), FOREIGN KEY (patient) REFERENCES patients (id))",
        isPostgres ? PUT : "DO 0");
    Database database =
        Database.newBuilder()
            .setName("ward")
            .setAddress(server.url())
            .setJdbc(DatabaseSpec.options("{independent_entities: true, %s}".formatted(way.options)))
            .build();
    try (Target target = Targets.connect(database)) {
      ChildRows run = new ChildRows(target, elements);
      double filled = run.fill();
      server.execute(isPostgres ? "ANALYZE" : "DO 0");
      System.out.printf(
          "%s %-9s %5d elements: %6.0f updates/s, %6.2f ms alone, %7.0f elements/s inserted, %7.0f read%n",
          server.kind(), way, elements, run.update(run.batch, NANOS), 1e3 / run.update(1, NANOS / 3), filled, run.read());
    }
  }

  private double fill() {
    long nanos = 0;
    for (int from = 0; from < doses.length; from += batch) {
      List<Write> writes = new ArrayList<>();
      for (int patient = from; patient < Math.min(doses.length, from + batch); patient++) {
        writes.add(next(patient));
      }
      nanos += deliver(writes);
    }
    return 1e9 * doses.length * doses[0].length / nanos;
  }

  private double update(int size, long forNanos) {
    long updates = 0;
    long nanos = 0;
    for (; nanos < forNanos; updates += size) {
      List<Write> writes = new ArrayList<>();
      while (writes.size() < size) {
        int patient = random.nextInt(doses.length);
        doses[patient][random.nextInt(doses[patient].length)]++;
        writes.add(next(patient));
      }
      nanos += deliver(writes);
    }
    return 1e9 * updates / nanos;
  }

  /** As verify does, and so it also checks every row. */
  private double read() {
    long began = System.nanoTime();
    for (int from = 0; from < doses.length; from += batch) {
      List<String> entities = new ArrayList<>();
      for (int patient = from; patient < Math.min(doses.length, from + batch); patient++) {
        entities.add(Integer.toString(patient));
      }
      for (HeldRow row : target.read(entities, true).join()) {
        if (!target.matches(partOf(Integer.parseInt(row.getEntity())), row.getValue())) {
          throw new IllegalStateException("The rows of " + row.getEntity() + " are wrong.");
        }
      }
    }
    return 1e9 * doses.length * doses[0].length / (System.nanoTime() - began);
  }

  /** A slow batch is answered in part, and the rest is offered again. */
  private long deliver(List<Write> writes) {
    long began = System.nanoTime();
    for (List<Write> open = writes; !open.isEmpty(); ) {
      List<Answer> answers = target.apply(open).join();
      List<Write> left = new ArrayList<>();
      for (int i = 0; i < open.size(); i++) {
        switch (answers.get(i).getVerdict()) {
          case APPLIED -> {}
          case VERDICT_UNSPECIFIED -> left.add(open.get(i));
          default -> throw new IllegalStateException(answers.get(i).toString());
        }
      }
      open = left;
    }
    return System.nanoTime() - began;
  }

  private Write next(int patient) {
    return Write.newBuilder()
        .setEntity(Integer.toString(patient))
        .setValue(partOf(patient))
        .setFirst(tokens[patient] == 0)
        .setPrevious(tokens[patient])
        .setToken(++tokens[patient])
        .build();
  }

  private ByteString partOf(int patient) {
    StringJoiner part = new StringJoiner(",", "{\"name\":\"Ada\",\"doses\":[", "]}");
    for (int drug = 0; drug < doses[patient].length; drug++) {
      part.add("{\"drug\":" + drug + ",\"mg\":" + doses[patient][drug] + "}");
    }
    return ByteString.copyFromUtf8(part.toString());
  }
}
