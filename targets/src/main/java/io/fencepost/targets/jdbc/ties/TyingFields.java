package io.fencepost.targets.jdbc.ties;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.WriteStrategy;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The fields of a part that keys between entities can see. An update that changes none of them,
 * deletes nothing and has no events may change places with any other entity's.
 *
 * @param anyRowTies whether it matters that a row exists, although those fields are null
 */
public record TyingFields(List<JsonPointer> fields, boolean anyRowTies) {
  private static final int ROWS_AT_ONCE = 256;

  /** Empty if one of the columns gets its value from elsewhere, as a generated one does. */
  static Optional<TyingFields> of(Set<String> columns, ColumnMapping mapping) {
    List<JsonPointer> fields = new ArrayList<>();
    boolean anyRowTies = false;
    for (String column : columns) {
      List<JsonPointer> mapped =
          mapping.getFieldsMap().entrySet().stream()
              .filter(it -> it.getKey().equalsIgnoreCase(column))
              .map(it -> Fields.pointer(it.getValue()))
              .toList();
      fields.addAll(mapped);
      if (column.equals(KeyCatalogue.Key.ANY_ROW)
          || column.equalsIgnoreCase(mapping.getKeyColumn())) {
        anyRowTies = true;
      } else if (mapped.isEmpty()) {
        return Optional.empty();
      }
    }
    return Optional.of(new TyingFields(fields, anyRowTies));
  }

  /** The places of such updates in the batch. It reads their rows, and locks none. */
  public BitSet untiedAmong(List<Write> batch, WriteStrategy strategy, Connection connection)
      throws SQLException {
    Map<String, HeldRow> rows = new HashMap<>();
    List<String> entities = batch.stream().map(Write::getEntity).distinct().toList();
    for (List<String> some : Lists.partition(entities, ROWS_AT_ONCE)) {
      strategy
          .read(connection, some, /* withValues= */ true)
          .forEach(row -> rows.put(row.getEntity(), row));
    }
    BitSet untied = new BitSet();
    for (int place = 0; place < batch.size(); place++) {
      Write write = batch.get(place);
      HeldRow row = requireNonNull(rows.get(write.getEntity()));
      if (write.getToken() <= row.getToken()) {
        untied.set(place);
      } else if (write.getPrevious() == row.getToken()) {
        boolean keepsValue = write.getKind() == Write.Kind.TOKEN_ONLY;
        ByteString after = keepsValue ? row.getValue() : write.getValue();
        untied.set(
            place,
            write.getEventsCount() == 0 && (keepsValue || agree(after, row.getValue(), strategy)));
        rows.put(
            row.getEntity(), row.toBuilder().setToken(write.getToken()).setValue(after).build());
      }
    }
    return untied;
  }

  private boolean agree(ByteString part, ByteString before, WriteStrategy strategy) {
    if (part.isEmpty()) {
      return false;
    }
    try {
      List<JsonNode> values = Fields.split(part, fields);
      if (before.isEmpty()) {
        return !anyRowTies && values.stream().allMatch(JsonNode::isNull);
      }
      if (values.equals(Fields.split(before, fields))) {
        return true;
      }
      // A row may spell the same value in another way.
      JsonNode changed = Fields.parse(before.toStringUtf8());
      for (int i = 0; i < fields.size(); i++) {
        changed = Fields.with(changed, fields.get(i), values.get(i));
      }
      return strategy.matches(ByteString.copyFromUtf8(changed.toString()), before);
    } catch (RejectedValue unreadable) {
      return false;
    }
  }
}
