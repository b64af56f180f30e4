package io.fencepost.core.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.ChildMapping;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.WithheldFields;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowOverlayTest {
  @Test
  void theReadingAfterTheLastWriteTellsARemovedFieldFromOneThatIsNeverGiven() throws IOException {
    String backedUp =
        "{'by':1,'drugs':{'a':1,'b':1},'note':2,'stays':[{'bed':1,'by':1}],'tags':[{'old':1}]}";
    String last = "{'by':2,'drugs':{'b':1},'stays':[{'bed':1,'by':1}],'tags':[{'new':1}]}";
    String row = "{'drugs':{'b':1},'stays':[{'bed':1}],'tags':[{'new':1}]}";

    assertThat(adopted(backedUp, last, row))
        .isEqualTo("{'by':1,'drugs':{'b':1},'stays':[{'bed':1,'by':1}],'tags':[{'new':1}]}");
    assertThatThrownBy(() -> adopted(backedUp, last, row.replace("'bed':1", "'bed':2")))
        .hasMessageContaining("An array of its row has changed");
  }

  @Test
  void aFieldThatIsNeverStoredIsNotTakenForRemovedThoughTheReadSelectsOneColumn()
      throws IOException {
    String read = "SELECT doc FROM t WHERE id = :entity";

    assertThat(
            adopted(
                read,
                "{'by':1,'a':{'by':1},'b':1}",
                "{'by':2,'a':{'by':2,'c':1}}",
                "{'a':{'c':1}}"))
        .isEqualTo("{'by':1,'a':{'by':1,'c':1}}");
    assertThat(adopted(read, "{'by':1,'a':1}", "{'a':2}", "{'a':2}")).isEqualTo("{'a':2}");
    assertThatThrownBy(
            () ->
                adopted(
                    read, "{'a':[{'n':1,'by':1}]}", "{'a':[{'n':2,'by':1}]}", "{'a':[{'n':2}]}"))
        .hasMessageContaining("An array of its row has changed");
    assertThatThrownBy(() -> adopted(read, "{'by':1,'a':1}", "{'by':2}", "{}"))
        .hasMessageContaining("lacks fields of its part");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t.none | [{"id":2,"by":1},{"id":3},{"id":"1","v":1}] | [{"id":1,"v":7},{"id":2,"v":8},{"id":4,"v":9}] | [{"id":2,"by":1,"v":8},{"id":"1","v":7},{"id":4,"v":9}]
          t.none | [{"id":1,"v":1}]                            | []                                             | []
          t.id   | [{"id":1,"v":1}]                            | []                                             | [{"id":1,"v":1}]
          t.v    | [{"id":1,"v":1}]                            | [{"id":1,"v":null}]                            | [{"id":1,"v":1}]
          t.none | {"b":{"by":1},"a":{"v":1},"c":{}}           | {"a":{"v":null},"b":{"v":2}}                   | {"b":{"by":1,"v":2},"a":{"v":null}}
          """)
  void childRowsSpeakOnlyForTheKeysAndTheMappedFieldsOfAList(
      String unwritten, String saved, String rows, String kept) {
    ChildMapping.Builder child =
        ChildMapping.newBuilder().setTable("t").setKeyColumn("id").putFields("v", "v");
    Database.Builder database = Database.newBuilder();
    database
        .getJdbcBuilder()
        .getColumnsBuilder()
        .putFields("n", "n")
        .putChildren("list", child.setAsObject(rows.startsWith("{")).build());
    String part = "{\"n\":1,\"list\":%s}";

    assertThat(overlay(database, part.formatted(saved), part.formatted(rows), unwritten))
        .isEqualTo(part.formatted(kept));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dose      | {"dose":5,"orders":[7]}   | {"dose":6}            | {"dose":6,"orders":[7]}
          dose      | {"dose":5,"fee":1.50}     | {"dose":null}         | {"dose":null,"fee":1.50}
          a         | {"a":{"b":1,"c":2},"d":3} | {"a":{"b":9}}         | {"a":{"b":9},"d":3}
          /a/b      | {"a":{"b":1,"c":2},"d":3} | {"a":{"b":9}}         | {"a":{"b":9,"c":2},"d":3}
          a /a/b    | {"a":{"b":1,"c":2}}       | {"a":{"b":9}}         | {"a":{"b":9}}
          /a/b      | {"d":3}                   | {"a":{"b":9}}         | {"d":3,"a":{"b":9}}
          /a/b      | {"a":"text"}              | {"a":{"b":null}}      | {"a":"text"}
          /a/b      | {"a":"text","d":3}        | {"a":{"b":9}}         | {"a":{"b":9},"d":3}
          /a/1      | {"a":[1,2,3]}             | {"a":[null,9]}        | {"a":[1,9,3]}
          /a/2      | {"a":[1]}                 | {"a":[null,null,9]}   | {"a":[1,null,9]}
          /a/1      | {"a":[1]}                 | {"a":[null,null]}     | {"a":[1]}
          /a/1      | {"a":{"0":1,"1":2}}       | {"a":[null,9]}        | {"a":{"0":1,"1":9}}
          a/b       | {"a/b":1,"c":2}           | {"a/b":9}             | {"a/b":9,"c":2}
          ''        | {"a":1,"b":2}             | {"a":9}               | {"a":9}
          a         | ''                        | {"a":9}               | {"a":9}
          a         | {"a":1,"b":2}             | ''                    | ''
          """)
  void aRowSpeaksOnlyForTheMappedFields(String fields, String part, String row, String kept) {
    Database.Builder database = Database.newBuilder();
    for (String field : Splitter.on(' ').split(fields)) {
      database.getJdbcBuilder().getColumnsBuilder().putFields("of " + field, field);
    }

    assertThat(overlay(database, part, row)).isEqualTo(kept);
  }

  @Test
  void aNullInAColumnThatWasNeverWrittenErasesNothing() {
    Database.Builder database = Database.newBuilder();
    List.of("a", "b", "c")
        .forEach(it -> database.getJdbcBuilder().getColumnsBuilder().putFields(it, it));

    assertThat(
            overlay(
                database, "{\"a\":1,\"b\":2,\"c\":3}", "{\"a\":null,\"b\":null,\"c\":9}", "b", "c"))
        .isEqualTo("{\"a\":null,\"b\":2,\"c\":9}");
  }

  @Test
  void aReadStatementSpeaksOnlyForTheFieldsThatItGives() {
    assertThat(overlay(withStatements(), "{\"last\":1,\"total\":2}", "{\"total\":9}"))
        .isEqualTo("{\"last\":1,\"total\":9}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          :value   | SELECT chart FROM charts                              | {"a":9}
          :value   | select c.chart::text from charts c                    | {"a":9}
          :value   | SELECT json_build_object('a', a) FROM charts          | {"a":9,"b":2}
          :value.a | SELECT to_jsonb(c) FROM charts c                      | {"a":9,"b":2}
          :value.a | SELECT chart FROM view_of_charts                      | {"a":9,"b":2}
          :value   | SELECT chart_of(:entity)                              | refused
          :value   | SELECT chart - 'b' FROM charts                        | refused
          :value.a | SELECT jsonb_strip_nulls(to_jsonb(c)) FROM charts c   | refused
          """)
  void aFieldThatReadLacksIsKeptOrRemovedOnlyWhereTheStatementsTellWhich(
      String argument, String read, String kept) {
    Database.Builder database = Database.newBuilder();
    database
        .getJdbcBuilder()
        .getStatementsBuilder()
        .setWrite("CALL put(" + argument + ")")
        .setRead(read);
    Supplier<String> keeping = () -> overlay(database, "{\"a\":1,\"b\":2}", "{\"a\":9}");

    if (kept.equals("refused")) {
      assertThatIllegalArgumentException().isThrownBy(keeping::get);
    } else {
      assertThat(keeping.get()).isEqualTo(kept);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          :value.d.a   | f('d', f('a', a))         | {"a":1,"b":2}         | {"a":9}       | {"a":9,"b":2}
          :value.d.e.a | f('d', f('e', f('a', a))) | {"e":{"a":1,"b":2}}   | {"e":{"a":9}} | {"e":{"a":9,"b":2}}
          :value       | f('d', f('a', a))         | {"a":1,"b":2}         | {"a":9}       | {"a":9,"b":2}
          :value.d     | f('d', f('a', a))         | {"a":1,"b":2}         | {"a":9}       | {"a":9,"b":2}
          :value.d     | f('d', d)                 | {"a":1,"b":2}         | {"a":9}       | {"a":9}
          :value.d     | f('d', d)                 | {"a":1,"b":2}         | null          | null
          :value.d     | f('d', to_json(d))        | {"a":1,"b":2}         | {"a":9}       | refused
          :value.d.a   | f('d', f('a', a))         | {"a":1,"b":2}         | {}            | refused
          :value.d.a   | f('d', f('a', a))         | {"a":1,"b":2}         | null          | refused
          :value.d.a   | f('d', f('a', a))         | {"a":1}               | null          | null
          :value.d     | f('d', agg(f('a', a)))    | [{"a":1,"b":2}]       | [{"a":9}]     | refused
          :value.d     | f('d', agg(f('a', a)))    | [{"a":1},{"a":2}]     | [{"a":9}]     | [{"a":9}]
          :value.d     | f('d', d)                 | [{"a":1,"b":2}]       | [{"a":9}]     | [{"a":9}]
          """)
  void theSameHoldsAtEveryDepth(
      String argument, String read, String part, String row, String kept) {
    Database.Builder database = Database.newBuilder();
    database.getJdbcBuilder().getStatementsBuilder().setWrite(argument).setRead("SELECT " + read);
    UnaryOperator<String> nested = "{\"d\":%s}"::formatted;
    Supplier<String> keeping = () -> overlay(database, nested.apply(part), nested.apply(row));

    if (kept.equals("refused")) {
      assertThatIllegalArgumentException().isThrownBy(keeping::get);
    } else {
      assertThat(keeping.get()).isEqualTo(nested.apply(kept));
    }
  }

  @Test
  void aRowWithoutFieldsErasesNoneThatTheDatabaseWasNeverGiven() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> overlay(withStatements(), "{\"a\":1}", "{}"));
  }

  @Test
  void aStoreOrAReadyMadeTableHoldsTheWholePart() {
    assertThat(overlay(Database.newBuilder(), "{\"a\":1}", "{\"b\": 2}")).isEqualTo("{\"b\": 2}");
  }

  @Test
  void aPartThatCannotBeTakenApartIsNotReplaced() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> overlay(withStatements(), "{\"a\":1,\"a\":2}", "{\"b\":9}"));
  }

  private static Database.Builder withStatements() {
    Database.Builder database = Database.newBuilder();
    database.getJdbcBuilder().getStatementsBuilder().setRead("SELECT 1");
    return database;
  }

  private static String adopted(String part, String last, String row) throws IOException {
    return adopted("SELECT get(:entity)", part, last, row);
  }

  private static String adopted(String read, String part, String last, String row)
      throws IOException {
    Database.Builder database = Database.newBuilder();
    database.getJdbcBuilder().getStatementsBuilder().setWrite("CALL put(:value)").setRead(read);
    var withheld = WithheldFields.of(Json.parse(quoted(last)), Json.parse(quoted(row)));
    return RowOverlay.of(
            database.build(), quoted(part), quoted(row), List.of(), Optional.of(withheld))
        .toStringUtf8()
        .replace('"', '\'');
  }

  private static ByteString quoted(String json) {
    return ByteString.copyFromUtf8(json.replace('\'', '"'));
  }

  private static String overlay(
      Database.Builder database, String part, String row, String... unwritten) {
    return RowOverlay.of(
            database.build(),
            ByteString.copyFromUtf8(part),
            ByteString.copyFromUtf8(row),
            List.of(unwritten),
            Optional.empty())
        .toStringUtf8();
  }
}
