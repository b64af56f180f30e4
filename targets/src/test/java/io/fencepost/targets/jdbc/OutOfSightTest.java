package io.fencepost.targets.jdbc;

import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What MariaDB hides from the account may tie entities together, so it needs order. */
class OutOfSightTest extends OnEachServer {
  private static final String MAPPED =
      "trusted_code: [fire], columns: {table: t, key_column: id, fields: {bed: bed}}";

  OutOfSightTest() {
    super(Server.MARIADB);
  }

  @BeforeEach
  void createTables() throws SQLException {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, bed int)");
    server.executeAsAdmin(
        "CREATE SCHEMA unseen",
        "CREATE TABLE unseen.beds (n int PRIMARY KEY, ward int, bed int)",
        "CREATE FUNCTION unseen.take(it int) RETURNS int BEGIN UPDATE beds SET bed = it; RETURN it; END");
  }

  @AfterEach
  void dropWhatIsUnseen() throws SQLException {
    server.executeAsAdmin(
        "SET foreign_key_checks = 0",
        "DROP SCHEMA unseen",
        "REVOKE REFERENCES ON *.* FROM fencepost");
  }

  @Test
  void aTriggerWithAnothersRightsIsSeen() throws SQLException {
    server.executeAsAdmin(
        "CREATE TRIGGER fire BEFORE UPDATE ON t FOR EACH ROW SET NEW.bed = unseen.take(NEW.bed)");

    assertOrderedUnlessDeclared("the trigger fire");
  }

  @Test
  void aCascadeMayPassThroughAnUnseenParent() throws SQLException {
    server.executeAsAdmin("ALTER TABLE t ADD FOREIGN KEY (bed) REFERENCES unseen.beds (n)");
    assertOrderedUnlessDeclared("a cascade may change the rows");

    server.executeAsAdmin("GRANT REFERENCES ON *.* TO fencepost");
    assertThat(whyOrdered(MAPPED)).isEmpty();

    server.executeAsAdmin(
        "ALTER TABLE unseen.beds ADD FOREIGN KEY (ward) REFERENCES hospital.t (id) ON DELETE CASCADE");
    assertOrderedUnlessDeclared("a cascade may change the rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNIQUE", "INDEX"})
  void aKeyOfAMappedColumnMayCascadeToAnUnseenChild(String kind) throws SQLException {
    server.execute("ALTER TABLE t ADD %s (id, bed)".formatted(kind));
    assertOrderedUnlessDeclared("may cascade to a table that cannot be seen");

    server.executeAsAdmin("GRANT REFERENCES ON *.* TO fencepost");
    assertThat(whyOrdered(MAPPED)).isEmpty();

    server.executeAsAdmin(
        "ALTER TABLE unseen.beds ADD FOREIGN KEY (ward, bed) REFERENCES hospital.t (id, bed) ON UPDATE CASCADE");
    assertOrderedUnlessDeclared("a cascade may give new values to beds");
  }

  private void assertOrderedUnlessDeclared(String why) {
    assertThat(whyOrdered(MAPPED)).contains(why);
    assertThat(whyOrdered("independent_entities: true, " + MAPPED)).isEmpty();
  }

  private String whyOrdered(String options) {
    Target target = connect("{" + options + "}");
    // It follows no token, so none of the department's SQL runs.
    Write probe = write("1", 9, 8, "{}").toBuilder().setCouldBeOrdered(true).build();
    boolean needsOrder = offer(target, probe).get(0).getNeedsOrder();
    assertThat(needsOrder).isEqualTo(!target.whyOrdered().isEmpty());
    return target.whyOrdered();
  }
}
