package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.targets.jdbc.SharedInserts.Run;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedInsertsTest {
  private static final Dialect DIALECT = MariaDb.at("jdbc:mariadb://127.0.0.1/none");

  @Test
  void rowsOfValuesShareStatementsAndKeepTheirOrder() {
    String row = "(CAST(? AS SIGNED), ') select')";
    List<Run<Integer>> shared = shared("INSERT INTO `a b`.c (d, `e`) /* ( */ VALUES " + row, 21);

    assertThat(shared).extracting(Run::rows).containsExactly(16, 4, 1);
    assertThat(shared.get(1).sql()).endsWith("VALUES " + String.join(", ", row, row, row, row));
    assertThat(shared.stream().flatMap(it -> it.parameters().stream())).hasSize(21).isSorted();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO a VALUES ((SELECT max(n) FROM b), ?)",
        "INSERT INTO a VALUES (?) ON DUPLICATE KEY UPDATE n = VALUES(n)",
        "INSERT INTO a VALUES (?), (1)",
        "INSERT INTO a VALUES (@n := ?)",
        "INSERT INTO a VALUES (?) RETURNING f(n)",
        "INSERT IGNORE INTO a VALUES (?)",
        "CALL a(?)"
      })
  void anythingElseRunsByItself(String sql) {
    assertThat(shared(sql, 16)).hasSize(16);
  }

  private static List<Run<Integer>> shared(String sql, int runs) {
    return SharedInserts.of(
        DIALECT, IntStream.range(0, runs).mapToObj(n -> new Run<>(sql, List.of(n), 1)).toList());
  }
}
