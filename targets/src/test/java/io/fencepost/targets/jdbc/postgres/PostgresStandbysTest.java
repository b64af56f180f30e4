package io.fencepost.targets.jdbc.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresStandbysTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                   | east      | away | east away
          east                 | east      | ''   | ''
          east                 | east west | ''   | west
          east                 | east      | away | away
          east                 | ''        | away | ''
          east, west           | east west | ''   | east west
          *                    | east west | ''   | east west
          east                 | east east | ''   | east east
          ANY 1 (east, west)   | east west | ''   | east west
          FIRST 2 (east, west) | east west | ''   | ''
          2 (east, west)       | east west | ''   | ''
          any 2(*)             | a b c     | ''   | a b c
          2 (east, west)       | east      | away | ''
          1 (east)             | east 1    | ''   | 1
          """)
  void itNamesEveryStandbyThatACommitMayGoWithout(
      String setting, String connected, String away, String unawaited) {
    assertThat(PostgresStandbys.unawaited(setting, names(connected), names(away)))
        .isEqualTo(names(unawaited));
  }

  private static List<String> names(String all) {
    return Splitter.on(' ').omitEmptyStrings().splitToList(all);
  }
}
