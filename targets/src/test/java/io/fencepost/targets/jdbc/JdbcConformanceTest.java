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
      return String.join(
          "", server.query("SELECT value FROM fencepost_parts WHERE entity = ?", entity));
    }
  }

  @Nested
  class PostgresParts extends Parts {
    PostgresParts() {
      super(Server.POSTGRES);
    }
  }

  @Nested
  class MariaDbParts extends Parts {
    MariaDbParts() {
      super(Server.MARIADB);
    }
  }
}
