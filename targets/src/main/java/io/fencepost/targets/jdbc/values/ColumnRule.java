package io.fencepost.targets.jdbc.values;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/** Tells the values that a column is sure to reject. */
public interface ColumnRule {
  /** It quotes no data. */
  Optional<String> objectionTo(JsonNode value);

  /**
   * Empty if any value may pass. It takes an array or an object as its text.
   *
   * @param name like the field, what the message says
   */
  static Optional<ColumnRule> of(Column column, String name, String field) {
    Optional<Capacity> capacity = Capacity.of(column);
    if (capacity.isEmpty() && !column.isRequired()) {
      return Optional.empty();
    }
    Optional<String> ofNull =
        Optional.of("no null, so the field must have a value").filter(any -> column.isRequired());
    return Optional.of(
        value ->
            (value.isNull()
                    ? ofNull
                    : capacity.filter(it -> !it.mayFit().test(value)).map(Capacity::limit))
                .map(
                    limit ->
                        "The field '%s' does not fit the column %s. That is %s, and keeps %s."
                            .formatted(field, name, column.declared(), limit)));
  }
}
