package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.targets.Target;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PolicyDoubtTest extends OnEachServer {
  PolicyDoubtTest() {
    super(Server.POSTGRES);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALL    | USING (id > 1)          | UPDATE accounts SET due = :value
          ALL    | FOR SELECT USING (true) | UPDATE accounts SET due = :value
          ALL    | FOR SELECT USING (true) | DELETE FROM accounts WHERE id = :value
          SELECT | USING (id > 1)          | INSERT INTO charges SELECT id FROM accounts WHERE id = :value
          """)
  void aStatementFromWhichAPolicyHidesRowsDoesNotCount(String rights, String policy, String sql)
      throws SQLException {
    Target target = connectUnder(rights, policy, sql);

    assertThat(offer(target, write("a", 1, 0)).get(0).getMessage()).contains("policy");
    assertThat(server.query("SELECT token FROM fencepost_fence")).isEmpty();

    server.executeAsAdmin("ALTER TABLE accounts DISABLE ROW LEVEL SECURITY");
    assertThat(verdicts(target, write("a", 1, 0))).containsExactly(APPLIED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALL | USING (true)   | UPDATE accounts SET due = :value
          ALL | USING (id > 1) | INSERT INTO accounts VALUES (2, :value)
          ALL | USING (id > 1) | INSERT INTO charges VALUES (:value)
          ALL | USING (id > 1) | CALL as_owner(:value)
          """)
  void aPolicyThatHidesNothingFromItStopsNothing(String rights, String policy, String sql)
      throws SQLException {
    assertThat(verdicts(connectUnder(rights, policy, sql), write("a", 1, 0)))
        .containsExactly(APPLIED);
  }

  private Target connectUnder(String rights, String policy, String sql) throws SQLException {
    server.executeAsAdmin(
        "CREATE TABLE accounts (id int PRIMARY KEY, due int)",
        "CREATE TABLE charges (account int REFERENCES accounts)",
        "CREATE PROCEDURE as_owner(n int) SECURITY DEFINER LANGUAGE sql AS 'UPDATE accounts SET due = n'",
        "INSERT INTO accounts VALUES (1, 0)",
        "GRANT INSERT ON charges TO PUBLIC",
        "GRANT " + rights + " ON accounts TO PUBLIC",
        "ALTER TABLE accounts ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY shield ON accounts " + policy);
    return connect("{statements: {write: '" + sql + "'}}");
  }
}
