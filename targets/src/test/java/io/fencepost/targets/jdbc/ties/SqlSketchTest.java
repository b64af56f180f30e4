package io.fencepost.targets.jdbc.ties;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlSketchTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          IF a THEN UPDATE settlements SET n = 1                         | settlements
          WHILE a DO UPDATE set_up SET n = 1                             | set_up
          IF a THEN UPDATE set$1 SET n = 1                               | set$1
          DECLARE EXIT HANDLER FOR duplicate_key UPDATE t SET n = 1      | t
          DECLARE EXIT HANDLER FOR not_paid_for UPDATE t SET n = 1       | t
          MERGE INTO t USING u ON a WHEN MATCHED THEN UPDATE SET n = 1   | t
          INSERT INTO t VALUES (1) ON CONFLICT (a) DO UPDATE SET(n)=ROW(1) | t
          INSERT INTO t VALUES (1) ON DUPLICATE KEY UPDATE n = 1         | t
          INSERT INTO t SELECT n FROM u FOR UPDATE NOWAIT                | t
          """)
  void onlyWholeKeywordsMakeAnUpdateAClauseOfAnotherStatement(String sql, String table) {
    assertThat(new SqlSketch(sql, Set.of()).writes())
        .extracting(it -> it.table().name())
        .containsExactly(table);
  }
}
