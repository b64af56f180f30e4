package io.fencepost.core.rights;

import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.PartNames;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.wire.RequestForms;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which parts one answer has: those that its caller has asked for and may read. The answer
 * also says what was left out, so that nobody takes such a part for an absent one.
 */
public final class PartFilter {
  private static final PartFilter ALL = new PartFilter(null, Rights.ALL);

  private final @Nullable PartNames only;
  private final Rights rights;

  private PartFilter(@Nullable PartNames only, Rights rights) {
    this.only = only;
    this.rights = rights;
  }

  static PartFilter of(Request request, Rights rights) {
    PartNames only = RequestForms.onlyOf(request);
    return only == null && !rights.isLimited() ? ALL : new PartFilter(only, rights);
  }

  public boolean shows(String database) {
    return isAskedFor(database) && rights.mayRead(database);
  }

  /**
   * For a record that has just the parts which this {@link #shows}, and already names those that an
   * import leaves unknown. A hidden part is named whether or not it exists.
   */
  public void noteOmissions(EntityRecord.Builder record) {
    if (only != null) {
      record.setOnly(only);
    }
    if (rights.hidden().isEmpty()) {
      return;
    }
    List<String> importing = List.copyOf(record.getUnknownPartsList());
    record.clearUnknownParts();
    for (String database : importing) {
      // An entity with no version and only hidden parts passes for one that was never written.
      if (!isHidden(database) || record.getVersion() == 0) {
        record.addUnknownParts(database);
      }
    }
    for (String database : rights.hidden()) {
      if (isAskedFor(database) && !(record.getVersion() == 0 && importing.contains(database))) {
        record.addUnknownParts(database).addHiddenParts(database);
      }
    }
  }

  /** A patch's receipt may have been made for a copy that wanted, or might read, other parts. */
  public Saved applyTo(Saved receipt) {
    if (only == null && !rights.isLimited()) {
      return receipt;
    }
    Saved.Builder shown = receipt.toBuilder().clearParts().clearUnknownParts();
    receipt.getPartsList().stream().filter(it -> shows(it.getDatabase())).forEach(shown::addParts);
    receipt.getUnknownPartsList().stream().filter(rights::mayRead).forEach(shown::addUnknownParts);
    List<String> held =
        receipt.hasOnly()
            ? receipt.getOnly().getDatabasesList()
            : receipt.getPartsList().stream().map(Part::getDatabase).toList();
    List<String> asked = only == null ? impliedBy(receipt, held) : only.getDatabasesList();
    if (only != null || receipt.hasOnly()) {
      shown.setOnly(
          PartNames.newBuilder()
              .addAllDatabases(
                  asked.stream().filter(it -> held.contains(it) || !rights.mayRead(it)).toList()));
    }
    for (String database : asked) {
      if (!rights.mayRead(database)) {
        shown.addUnknownParts(database).addHiddenParts(database);
      }
    }
    return shown.build();
  }

  /** Which hidden parts a receipt still names would tell which of them once existed. */
  private List<String> impliedBy(Saved receipt, List<String> held) {
    return receipt.hasOnly()
        ? Stream.concat(held.stream().filter(rights::mayRead), rights.hidden().stream()).toList()
        : held;
  }

  private boolean isHidden(String database) {
    return isAskedFor(database) && !rights.mayRead(database);
  }

  private boolean isAskedFor(String database) {
    return only == null || only.getDatabasesList().contains(database);
  }
}
