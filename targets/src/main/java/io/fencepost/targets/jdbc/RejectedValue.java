package io.fencepost.targets.jdbc;

import java.sql.SQLException;

/** A rejection that is plain without asking the database. Its message quotes no data. */
final class RejectedValue extends SQLException {
  private static final long serialVersionUID = 1;

  RejectedValue(String message) {
    super(message);
  }
}
