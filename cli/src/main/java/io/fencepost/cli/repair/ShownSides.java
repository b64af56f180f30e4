package io.fencepost.cli.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.SeenRow;
import io.fencepost.protocol.SeenRows;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** What {@code database reconcile} has last printed of each entity, and so may replace. */
public final class ShownSides {
  private record Shown(SeenRow row, HashCode part) {}

  private final Consumer<ComparedEntity> printer;
  private final boolean isOfAll;
  private final Map<String, Shown> latest = new HashMap<>();
  private final Map<String, String> objections = new HashMap<>();

  private ShownSides(Consumer<ComparedEntity> printer, boolean isOfAll) {
    this.printer = printer;
    this.isOfAll = isOfAll;
  }

  /** The operator has decided for whatever is printed, without having looked at each. */
  public static ShownSides ofAll(Consumer<ComparedEntity> printer) {
    return new ShownSides(printer, /* isOfAll= */ true);
  }

  /** The operator has decided for the very row that is shown first. */
  static ShownSides ofOne(Consumer<ComparedEntity> printer) {
    return new ShownSides(printer, /* isOfAll= */ false);
  }

  /** Prints both sides, unless they are those that were printed last. Returns whether it did. */
  boolean show(ComparedEntity found) {
    HeldRow.Builder row = HeldRow.newBuilder();
    if (found.hasRow()) {
      row.setValue(found.getRow());
    }
    Shown now =
        new Shown(
            SeenRows.of(row.build()),
            Hashing.sha256().hashBytes(found.getPart().asReadOnlyByteBuffer()));
    Shown before = latest.put(found.getEntity(), now);
    if (now.equals(before)) {
      return false;
    }
    printer.accept(found);
    if (isOfAll && !found.getMessage().isEmpty()) {
      objections.put(
          found.getEntity(),
          "Its row cannot be shown, and was left as it is. Copy it, and then reconcile this entity by its name.");
    } else if (!isOfAll && before != null && !before.row().equals(now.row())) {
      objections.put(
          found.getEntity(),
          "Someone else has changed the row meanwhile, and it was left as it is. Look again, and decide again.");
    }
    return true;
  }

  /** Why the entity's row may not be replaced, if it may not. */
  Optional<String> objectionTo(String entity) {
    return Optional.ofNullable(objections.get(entity));
  }

  /** Names the entity to a node, which then replaces no other row than the one that was shown. */
  Decision asShown(String entity) {
    return Decision.newBuilder()
        .setEntity(entity)
        .setSeen(requireNonNull(latest.get(entity)).row())
        .build();
  }
}
