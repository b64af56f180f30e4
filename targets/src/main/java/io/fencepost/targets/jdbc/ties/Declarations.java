package io.fencepost.targets.jdbc.ties;

import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Key;
import java.util.List;
import java.util.stream.Stream;

/** What the operator has said of a database's ties. Nothing checks that it is true. */
record Declarations(JdbcOptions options) {
  /** The department's code that the options hold themselves. */
  List<String> codeInOptions() {
    return Stream.concat(
            options.hasStatements() ? Stream.of("its own statements") : Stream.empty(),
            options.getEventsMap().keySet().stream().sorted().map(type -> "the event " + type))
        .toList();
  }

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
