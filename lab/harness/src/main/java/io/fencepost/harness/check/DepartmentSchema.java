package io.fencepost.harness.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.Workload.Writing;
import io.fencepost.testbed.DatabaseServer.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The tables and code of a department, and the options that have Fencepost write them. */
public final class DepartmentSchema {
  private static final String CALL =
      "CALL set_patient(:entity, :token, :previous, :value.id, :value.run, :value.name,"
          + " :value.weight, :value.note)";
  private static final String ORDER =
      "INSERT INTO orders (patient, token, previous, write_id, run, drug) VALUES"
          + " (CAST(SUBSTR(:entity, 9) AS %s), :token, :previous, :value.id, :value.run,"
          + " :value.drug)";

  private DepartmentSchema() {}

  /** {@code init} refuses two mapped tables of one name, so each has its database's number. */
  public static String patients(int database) {
    return "patients_" + database;
  }

  /** Each block of the script begins with a comment that names the schemas it belongs to. */
  public static void install(String url, int database, Writing writing) {
    String script = AuditTable.isPostgres(url) ? "postgres" : "mariadb";
    try {
      var file = Resources.getResource(DepartmentSchema.class, "department-" + script + ".sql");
      AuditTable.execute(
          url,
          Splitter.on("\n\n")
              .splitToStream(Resources.toString(file, UTF_8))
              .filter(block -> schemasOf(block).contains(writing.label()))
              .map(block -> block.replace("patients", patients(database)))
              .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Writes the database's options, with those that the workload adds, into a file in the folder.
   */
  public static URL saveOptions(Workload workload, int number, Path folder) {
    Workload.Database database = workload.databases().get(number);
    try {
      ObjectNode options =
          options(requireNonNull(database.kind()), database.writing(), patients(number));
      options.setAll((ObjectNode) new ObjectMapper().readTree(database.options()));
      Path file = folder.resolve(".options-" + database.name() + ".json");
      return Files.writeString(file, options.toString()).toUri().toURL();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ObjectNode options(Kind kind, Writing writing, String table) {
    ObjectNode options = JsonNodeFactory.instance.objectNode();
    if (writing == Writing.PROCEDURE) {
      options.putObject("statements").put("write", CALL).put("unguarded", true);
      return options;
    }
    ObjectNode fields =
        options
            .putObject("columns")
            .put("table", table)
            .put("key_column", "id")
            .put("key_prefix", "patient/")
            .putObject("fields")
            .put("write_id", "id");
    List.of("run", "bed", "mother", "name", "weight", "note").forEach(it -> fields.put(it, it));
    if (writing.sendsOrders()) {
      options
          .putObject("events")
          .put(Draws.EVENT_TYPE, ORDER.formatted(kind == Kind.POSTGRES ? "bigint" : "SIGNED"));
    }
    return options;
  }

  private static List<String> schemasOf(String block) {
    return Splitter.on(' ').splitToList(block.substring(0, block.indexOf('\n')));
  }
}
