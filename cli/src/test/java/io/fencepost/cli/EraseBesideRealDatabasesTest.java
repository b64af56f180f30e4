package io.fencepost.cli;

import static io.fencepost.cli.Erasing.nodeFilesWith;
import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.testbed.DatabaseServer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A department whose refusals quote the value, and a history database. */
class EraseBesideRealDatabasesTest {
  private static final String SECRET = "a-rare-diagnosis";

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(spec -> Erasing.withShortTimes(spec.databases("records")));

  @Test
  void itWaitsForAParkedUpdateAndForTheHistoryAndBlanksTheWordsOfARefusal(@TempDir Path folder)
      throws Exception {
    try (DatabaseServer lab = postgresIn(folder.resolve("lab"));
        DatabaseServer audit = postgresIn(folder.resolve("audit"))) {
      lab.execute(
          "create table notes (patient text primary key, note text)",
          "create function refuse() returns trigger language plpgsql as $$ begin raise check_violation using message = 'No ' || new.note; end $$",
          "create trigger refuse before insert on notes for each row execute function refuse()");
      Path mapping =
          Files.writeString(
              folder.resolve("lab.json"),
              """
              {"columns": {"table": "notes", "key_column": "patient", "fields": {"note": "note"}}}""");
      Path history = Files.writeString(folder.resolve("audit.json"), "{\"receives\": \"all\"}");
      cluster.command("database", "add", "lab", lab.url(), "--options=" + mapping);
      cluster.command("database", "add", "audit", audit.url(), "--options=" + history);
      Fencepost client = cluster.connect();
      String note = "{\"note\": \"" + SECRET + "\"}";
      long token = client.update("ada", record -> Change.put("lab", note)).version();
      eventually().until(() -> cluster.statusOf("lab").parked() == 1);

      try (Erasing erasing = new Erasing(cluster.processes(), "ada")) {
        erasing.awaitWaitingFor("ada is parked for lab");
        assertThat(cluster.command("database", "parked", "lab")).contains(SECRET);
        cluster.command(
            "database", "give-up", "lab", "ada", "--token=" + token, "--reason=Erased", "--yes");
        try (Erasing besideIt = new Erasing(cluster.processes(), "ada", "--keep-history")) {
          besideIt.awaitSuccess();
        }
        assertThat(nodeFilesWith(cluster.processes(), SECRET)).isEmpty();
        erasing.awaitWaitingFor("audit: fencepost_history has values of ada");
        assertThat(cluster.command("history", "ada")).contains(SECRET);
        audit.execute("delete from fencepost_history where token = " + token);
        erasing.awaitSuccess();
      }

      assertThat(cluster.command("history", "ada")).contains("\"lab\":null").doesNotContain(SECRET);
      assertThat(cluster.command("database", "parked", "lab", "--given-up"))
          .contains("Erased")
          .doesNotContain(SECRET);
    }
  }

  private static DatabaseServer postgresIn(Path folder) throws Exception {
    return DatabaseServer.start(DatabaseServer.Kind.POSTGRES, Files.createDirectory(folder));
  }
}
