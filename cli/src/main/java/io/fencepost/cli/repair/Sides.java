package io.fencepost.cli.repair;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.fencepost.cli.entity.RecordJson;
import io.fencepost.core.base.Json;
import io.fencepost.core.compare.RowOverlay;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.Withheld;
import java.util.Optional;

/** An entity's part and its row, as {@code database reconcile} prints and keeps them. */
public final class Sides {
  private Sides() {}

  /** Adds both to that object, and prints it on one line. */
  static void print(ObjectNode line, String part, ComparedEntity found) {
    line.putRawValue("part", RecordJson.onOneLine(part));
    if (!found.getMessage().isEmpty()) {
      line.put(
          "row_not_shown", found.getMessage() + " Copy it from the database before you decide.");
    } else if (found.hasRow() && (found.getRow().isEmpty() || Json.isValid(found.getRow()))) {
      line.putRawValue("row", RecordJson.onOneLine(textOf(found.getRow())));
    } else if (found.hasRow()) {
      line.put("row_text", found.getRow().toStringUtf8());
    }
    System.out.writeBytes(RecordJson.printableLine(line));
    if (System.out.checkError()) {
      throw new IllegalStateException(
          "The output could not be written, so nothing more is changed.");
    }
  }

  static String partOf(ComparedEntity found) {
    return textOf(found.getPart());
  }

  private static ByteString rowToKeep(ComparedEntity found) {
    return found.hasRowAsSpelled() ? found.getRowAsSpelled() : found.getRow();
  }

  /** The part that keeping the row makes. */
  static String withRowKept(Database database, ComparedEntity found) {
    if (!found.hasRow()) {
      throw new IllegalArgumentException("This database gives no values back. Give --value.");
    }
    return textOf(
        RowOverlay.of(
            database,
            found.getPart(),
            rowToKeep(found),
            found.getUnwrittenColumnsList(),
            withheldOf(found)));
  }

  /**
   * Whether keeping the row would destroy a saved value that the row may never have been given.
   * Only a digest shows that someone has removed it instead.
   */
  static boolean mayBeUnfilled(Database database, ComparedEntity found) {
    boolean hasStatements = database.getJdbc().hasStatements();
    boolean isChanged = found.getReason() == Reason.ROW_CHANGED;
    boolean isRemapped = found.getPredatesMapping();
    if (!(hasStatements || found.getSince() == HeldRow.Since.UNRECORDED)
        || !(isChanged || isRemapped)) {
      return false;
    } else if (found.getRow().isEmpty()) {
      return database.getMovedToEmptyTable() || (hasStatements && isRemapped);
    }
    // Nobody has checked that the new columns of a statement began as NULL.
    return hasStatements && isChanged && isRemapped
        ? RowOverlay.replacesAny(database, found.getPart(), rowToKeep(found), withheldOf(found))
        : RowOverlay.erasesAny(database, found.getPart(), rowToKeep(found), withheldOf(found));
  }

  /** An earlier version, or the database's own writers, may have left what no commit takes. */
  public static String keepable(String side) {
    if (!Json.isUnambiguous(ByteString.copyFromUtf8(side))) {
      throw new IllegalArgumentException(
          "Nothing was changed: that side is not JSON, or repeats a name, so only you can tell what it means. Give that with --value.");
    }
    return side;
  }

  private static Optional<Withheld> withheldOf(ComparedEntity found) {
    return Optional.of(found.getWithheld()).filter(any -> found.hasWithheld());
  }

  private static String textOf(ByteString value) {
    return value.isEmpty() ? "null" : value.toStringUtf8();
  }
}
