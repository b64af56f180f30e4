package io.fencepost.targets.jdbc.values;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.postgres.Postgres;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlatFieldsTest {
  @Test
  void aStatementsArgumentsKeepNoTree() throws SQLException {
    NamedStatement statement =
        NamedStatement.parseForEvents(
            new Postgres("jdbc:postgresql://localhost/lab", ""),
            "CALL trace(:value.samples, :value.lead, :value.lead.hz)");
    String trace = "{\"samples\": [{\"mv\": 1.50}], \"lead\": {\"hz\": 250}}";

    assertThat(
            statement.arguments(
                Write.newBuilder().setValue(ByteString.copyFromUtf8(trace)).build()))
        .noneMatch(JsonNode::isContainerNode)
        .extracting(Fields::text)
        .containsExactly("[{\"mv\":1.50}]", "{\"hz\":250}", "250");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "7",
        "null",
        "[1, [2]]",
        "{\"0\": true}",
        "{\"a\": 1e2}",
        "{\"a\": -0}",
        "{\"a\": null}",
        "{\"a\": \"{\\\"b\\\": 1}\"}",
        "{\"a\": [-0.0, 0.0000001, 1E+2, 12345678901234567890123, false, null, {}]}",
        "{\"a\": {\"b\": {\"c\": \"\\u00e9\\n\\/\\ud83d\\ude00\\u0000\"}, \"1\": []}}",
        "{\"a\": [\"\\ud83d\"]}",
        "{\"z\": \"\\ud83d\"}",
        "{\"z\": {\"n\": 1, \"n\": 2}}",
        "{\"z\": 1e99999999999}",
        "{\"a\": [1e99999999999]}",
        "{\"a\": [",
        "{\"z\": [",
        "{} 1"
      })
  void theyAreWhatATreeWouldGive(String json) {
    List<JsonPointer> fields =
        Stream.of("/a", "/a/b", "/a/b/c", "/a/1", "/a/01", "/0", "/1/0", "/a")
            .map(JsonPointer::compile)
            .toList();

    assertThat(outcomeOf(() -> FlatFields.of(json, fields)))
        .isEqualTo(outcomeOf(() -> Fields.split(ByteString.copyFromUtf8(json), fields)));
  }

  private static String outcomeOf(Callable<List<JsonNode>> fields) {
    try {
      return fields.call().stream()
          .map(it -> Arrays.asList(Fields.text(it), it.numberType(), it.isBoolean(), it.isNull()))
          .toList()
          .toString();
    } catch (Exception rejection) {
      return rejection.toString();
    }
  }
}
