package io.fencepost.targets.jdbc.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FieldsTest {
  @Test
  void aPartWhoseTreeWouldFillTheHeapIsNotTakenApart() throws RejectedValue {
    assertThat(Fields.parse("[" + "[],".repeat(130_000) + "0]")).hasSize(130_001);
    assertThatThrownBy(() -> Fields.parse("[" + "[],".repeat(140_000) + "0]"))
        .isInstanceOf(RejectedValue.class);
  }

  @Test
  void aLargeNumberInAPointerIsAName() {
    assertThat(joined("/codes/22298006")).isEqualTo("{\"codes\":{\"22298006\":0}}");
    assertThat(joined("/a" + "/999".repeat(50))).hasSizeLessThan(6_000);
    assertThat(joined("/drugs/1")).isEqualTo("{\"drugs\":[null,0]}");
  }

  @Test
  void anIndexBesideANameIsANameToo() {
    assertThat(joined("/dose/1", "/dose/x")).isEqualTo("{\"dose\":{\"1\":0,\"x\":1}}");
    assertThat(joined("/dose/x", "/dose/1")).isEqualTo("{\"dose\":{\"x\":0,\"1\":1}}");
  }

  /** Each field's value is its place in the list. */
  private static String joined(String... fields) {
    List<JsonNode> values =
        IntStream.range(0, fields.length).<JsonNode>mapToObj(IntNode::valueOf).toList();
    return Fields.join(Stream.of(fields).map(Fields::pointer).toList(), values).toString();
  }
}
