package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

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
}
