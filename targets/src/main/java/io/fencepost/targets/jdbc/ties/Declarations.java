package io.fencepost.targets.jdbc.ties;

import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Key;

/** What the operator has said of a database's ties. Nothing checks that it is true. */
record Declarations(JdbcOptions options) {
  static final Declarations NONE = new Declarations(JdbcOptions.getDefaultInstance());

  /** Whether the department's code ties nothing, but for the exceptions. */
  boolean coverCode() {
    return options.getIndependentEntities() || haveExceptions();
  }

  boolean haveExceptions() {
    return options.getTiedEventsCount() > 0 || options.getTyingFieldsCount() > 0;
  }

  boolean lift(Key key) {
    return options.getIndependentKeysList().stream()
        .anyMatch(name -> name.equalsIgnoreCase(key.name()) || name.equalsIgnoreCase(nameOf(key)));
  }

  static String nameOf(Key key) {
    return key.table().name() + "." + key.name();
  }
}
