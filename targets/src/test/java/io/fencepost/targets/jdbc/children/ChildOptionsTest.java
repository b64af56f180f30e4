package io.fencepost.targets.jdbc.children;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fencepost.protocol.Database;
import io.fencepost.targets.DatabaseSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChildOptionsTest {
  private static final String LIST =
      "l: {table: c, parent_column: p, key_column: k, fields: {v: v}}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          l: {table: c, key_column: k}                                                    | needs the field of its list
          l: {table: T, parent_column: p, key_column: k}                                  | mapped twice
          l: {table: c, parent_column: p, key_column: k, fields: {p: p}}                  | takes the entity's key
          l: {table: c, parent_column: p, key_column: k, fields: {k: k}, as_object: true} | each element's name
          l: {table: c, parent_column: p, key_column: k, fields: {v: "/k/v"}}             | one within the other
          l: {table: c, parent_column: p, key_column: k}, "/l": {table: d, parent_column: p, key_column: k} | the same list
          """)
  void whatNoTablesCouldSuitIsRefused(String children, String reason) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DatabaseSpec.checked(database("t", children)))
        .withMessageContaining(reason);
  }

  @Test
  void aChangeThatCouldEraseChildRowsNamesTheirColumns() {
    Database before = database("t", LIST);

    assertThat(DatabaseSpec.newlyMapped(database("t", ""), before)).containsExactly("c.k", "c.v");
    assertThat(DatabaseSpec.newlyMapped(before, database("t", LIST.replace("v: v", "v: v, w: w"))))
        .containsExactly("c.w");
    for (String other : List.of("parent_column: q", "parent_column: p, as_object: true")) {
      Database after = database("t", LIST.replace("parent_column: p", other));
      assertThat(DatabaseSpec.newlyMapped(before, after)).containsExactly("c.k", "c.v");
    }
    assertThat(DatabaseSpec.newlyMapped(before, database("t", LIST.replace("v: v", "")))).isEmpty();
    assertThat(DatabaseSpec.newlyMapped(before, database("t", ""))).isEmpty();
  }

  @Test
  void noOtherDatabaseMayMapAChildTable() {
    Database other = database("c", "").toBuilder().setId(2).build();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> DatabaseSpec.checkOwnsItsRows(database("t", LIST), List.of(other)))
        .withMessageContaining("mapped to one table");
  }

  private static Database database(String table, String children) {
    String options = "{columns: {table: %s, key_column: id, fields: {n: n}, children: {%s}}}";
    return Database.newBuilder()
        .setName("ward")
        .setAddress("jdbc:postgresql://localhost/hospital")
        .setJdbc(DatabaseSpec.options(options.formatted(table, children)))
        .build();
  }
}
