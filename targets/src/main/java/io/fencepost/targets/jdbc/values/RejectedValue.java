package io.fencepost.targets.jdbc.values;

import java.sql.SQLException;

/** A rejection that is plain without asking the database. Its message quotes no data. */
public final class RejectedValue extends SQLException {
  private static final long serialVersionUID = 1;

  public RejectedValue(String message) {
    super(message);
  }
}
