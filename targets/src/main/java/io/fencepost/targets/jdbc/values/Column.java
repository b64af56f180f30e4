package io.fencepost.targets.jdbc.values;

import java.sql.SQLException;
import java.util.Optional;

/** A mapped column, whose type is one that Fencepost knows how to keep exactly. */
public interface Column {
  /** As quoted. */
  String name();

  /** Its type as the table has it, with its length. */
  String declared();

  /** The same, but for a domain the type beneath it. */
  default String underlying() {
    return declared();
  }

  /** Whether it is NOT NULL. */
  boolean isRequired();

  ValueForm form();

  /**
   * Whether it may hold what its field cannot bring back: the spaces within JSON, or a date that
   * the server would no longer take. An update leaves such a column alone while its field is
   * unchanged.
   */
  boolean isIrreplaceable();

  /** Empty if nothing is sure to be beyond it. */
  default Optional<ColumnRule> rule(String field) {
    return ColumnRule.of(this, name(), field);
  }

  /** Whether its rule takes an array or an object as a tree, and not as its text. */
  default boolean needsTree() {
    return false;
  }

  /**
   * It is about the table and not about one update, so it is no {@link RejectedValue}, and parks
   * nothing.
   */
  static SQLException refusal(String column, String reason) {
    return new SQLException("The column %s cannot be mapped: %s".formatted(column, reason));
  }

  static SQLException unknownType(String column, String type) {
    return refusal(
        column,
        "Fencepost cannot keep every value of the type %s exactly. docs/column-types.md lists the types that it can."
            .formatted(type));
  }

  static SQLException generated(String column) {
    return refusal(column, "the server generates its values, so it cannot be written.");
  }
}
