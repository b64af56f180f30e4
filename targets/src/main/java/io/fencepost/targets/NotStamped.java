package io.fencepost.targets;

import java.sql.SQLException;

/**
 * A call did nothing, because the fence does not bear its caller's stamp, was emptied or is paused.
 */
public final class NotStamped extends SQLException {
  private static final long serialVersionUID = 1;

  /** The same goes for a database that lacks what the writes must follow. */
  public NotStamped(String why) {
    super(why);
  }

  public NotStamped() {
    super("The database is paused, or its fence does not bear its stamp.");
  }
}
