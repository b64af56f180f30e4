package io.fencepost.targets.jdbc;

import io.fencepost.targets.Target;
import io.fencepost.targets.TargetConformance;
import org.junit.jupiter.api.Nested;

/** The conformance suite, for each dialect and each way of writing. */
class JdbcConformanceTest {
  abstract static class OnServer extends TargetConformance {
    final Server server;
    private boolean isPrepared;

    OnServer(Server server) {
      this.server = server;
    }

    void createTables() {}

    @Override
    protected void startDatabase() {
      server.start();
      if (!isPrepared) {
        server.empty();
        createTables();
        isPrepared = true;
      }
    }

    @Override
    protected void stopDatabase() {
      server.process().kill();
    }

    @Override
    protected void releaseDatabase() {}
  }

  abstract static class Parts extends OnServer {
    Parts(Server server) {
      super(server);
    }

    @Override
    protected Target connect() {
      return server.connect("{}");
    }

    @Override
    protected String valueOf(String entity) {
      String kept = server.either(entity.replace("\1", "\1\2"), entity);
      return String.join(
          "", server.query("SELECT value FROM fencepost_parts WHERE entity = ?", kept));
    }
  }

  abstract static class OwnTable extends OnServer {
    OwnTable(Server server) {
      super(server);
    }

    @Override
    void createTables() {
      server.execute(
          "CREATE TABLE things (id %s PRIMARY KEY, body JSON)"
              .formatted(server.either("text", "VARBINARY(512)")));
    }

    @Override
    protected String valueOf(String entity) {
      return String.join("", server.query("SELECT body FROM things WHERE id = ?", entity));
    }
  }

  abstract static class Mapped extends OwnTable {
    Mapped(Server server) {
      super(server);
    }

    @Override
    protected Target connect() {
      return server.connect("{columns: {table: things, key_column: id, fields: {body: ''}}}");
    }

    /** A field is written anew: without spaces, and with escapes only where they are needed. */
    @Override
    protected String asKept(String value) {
      return value.replace("\\uffff", "\uffff").replaceFirst("^\\{ \"a\".*", "{\"a\":[1]}");
    }
  }

  abstract static class OwnSql extends OwnTable {
    OwnSql(Server server) {
      super(server);
    }

    @Override
    protected Target connect() {
      String upsert =
          "INSERT INTO things VALUES (:entity, :value) "
              + server.either("ON CONFLICT (id) DO UPDATE SET", "ON DUPLICATE KEY UPDATE")
              + " body = :value";
      return server.connect(
          "{independent_entities: true, statements: {write: '%s', restore: '%<s', delete: '%s'}}"
              .formatted(upsert, "DELETE FROM things WHERE id = :entity"));
    }

    @Override
    protected boolean givesValuesBack() {
      return false;
    }
  }

  @Nested
  class PostgresParts extends Parts {
    PostgresParts() {
      super(Server.POSTGRES);
    }
  }

  @Nested
  class PostgresMapped extends Mapped {
    PostgresMapped() {
      super(Server.POSTGRES);
    }
  }

  @Nested
  class PostgresOwnSql extends OwnSql {
    PostgresOwnSql() {
      super(Server.POSTGRES);
    }
  }

  @Nested
  class MariaDbParts extends Parts {
    MariaDbParts() {
      super(Server.MARIADB);
    }
  }

  @Nested
  class MariaDbMapped extends Mapped {
    MariaDbMapped() {
      super(Server.MARIADB);
    }
  }

  @Nested
  class MariaDbOwnSql extends OwnSql {
    MariaDbOwnSql() {
      super(Server.MARIADB);
    }
  }
}
