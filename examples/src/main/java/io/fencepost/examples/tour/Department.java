package io.fencepost.examples.tour;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** A department's database, as its administrator and its old application see it. */
record Department(String name, DatabaseServer server) {
  static final String PASSWORD = "example";

  private static final String OTHER_DELIMITER = "DELIMITER //";

  /** Names no user: the options do. */
  String url() {
    return server.url().replaceAll("\\?.*", "");
  }

  String file(String file) throws IOException {
    return Resources.toString(Resources.getResource(name + "/" + file), UTF_8);
  }

  /** As psql or mariadb would. PostgreSQL's driver finds the statements' ends by itself. */
  void runScript(String file) throws IOException, SQLException {
    String script = file(file);
    if (server.kind() == DatabaseServer.Kind.POSTGRES) {
      asAdministrator(script);
      return;
    }
    String delimiter = script.startsWith(OTHER_DELIMITER) ? "//\n" : ";\n";
    for (String sql : script.replace(OTHER_DELIMITER, "").split(delimiter, 0)) {
      asAdministrator(sql);
    }
  }

  void asAdministrator(String sql) throws SQLException {
    try (Connection connection = server.connectAsAdmin();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  void asOldApplication(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url(), "ward_app", PASSWORD);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** The first column of each row. */
  List<String> query(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = server.connectAsAdmin();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
