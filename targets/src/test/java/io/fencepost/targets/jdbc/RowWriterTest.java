package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.reflect.Reflection;
import io.fencepost.targets.jdbc.TableSql.Row;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.RowDigest;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowWriterTest {
  private final List<WeakReference<JsonNode>> values = new ArrayList<>();

  /** A batch of small updates may meet rows of megabytes. */
  @Test
  void keepsNoValueOfTheRowsThatItIsAboutToChange() {
    Column irreplaceable = Reflection.newProxy(Column.class, (proxy, method, arguments) -> true);
    TableSql table =
        Reflection.newProxy(TableSql.class, (proxy, method, arguments) -> List.of(irreplaceable));

    RowWriter writer = new RowWriter(table, "letters", row -> RowDigest.NO_ROW);
    writer.noteHeld(row());
    for (int n = 0; n < 20 && !values.get(0).refersTo(null); n++) {
      System.gc();
    }

    assertThat(values.get(0).get()).as("the value that is still kept").isNull();
    Reference.reachabilityFence(writer);
  }

  private Row row() {
    JsonNode value = new TextNode("a scan");
    values.add(new WeakReference<>(value));
    return new Row("1", List.of(value));
  }
}
