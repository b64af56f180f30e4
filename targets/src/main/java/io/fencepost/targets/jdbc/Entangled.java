package io.fencepost.targets.jdbc;

import java.sql.SQLException;

/**
 * A transaction's updates have met in a way in which they would not have, one after another. It is
 * the fault of none of them, so they are rolled back and run further apart.
 */
public final class Entangled extends SQLException {
  private static final long serialVersionUID = 1;

  /** What they must not share. */
  public enum By {
    /** Something else wrote the table during a statement that several shared. */
    STATEMENT,
    /** One has changed the row by which a later one had been judged. */
    ROW,
    /** A trigger takes what one transaction writes to a row for one version of it. */
    VERSION,
    /** They leave work for the end of the transaction, so each needs an end of its own. */
    COMMIT,
    /** Something has happened that a {@link Lean} transaction cannot judge. */
    SURPRISE
  }

  private final By by;

  public Entangled(By by) {
    super("The updates of one transaction affect each other.");
    this.by = by;
  }

  public By by() {
    return by;
  }
}
