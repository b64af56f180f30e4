package io.fencepost.core.rights;

import io.fencepost.core.base.Failures;
import io.fencepost.core.patch.Operations;
import io.fencepost.protocol.AccessRule;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Update;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.wire.RequestForms;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the certificates of one name may do with the parts. */
public final class Rights {
  /** In a rule, it stands for every database, or for every application without a rule. */
  public static final String ANY = "*";

  public static final Failure DENIED = Failures.ofThisCopy(Code.FORBIDDEN, Access.DENIAL);

  static final Rights ALL = new Rights(AccessRule.getDefaultInstance(), List.of());

  private final boolean isDenied;
  private final boolean isLimited;
  private final Set<String> read;
  private final Set<String> write;
  private final List<String> hidden;

  Rights(AccessRule rule, List<String> databases) {
    isDenied = rule.getDenied();
    isLimited = isDenied || rule.hasParts();
    read = rule.hasParts() ? Set.copyOf(rule.getParts().getReadList()) : Set.of(ANY);
    write = rule.hasParts() ? Set.copyOf(rule.getParts().getWriteList()) : Set.of(ANY);
    hidden = databases.stream().filter(it -> !covers(read, it)).sorted().toList();
  }

  public boolean isDenied() {
    return isDenied;
  }

  /** If so, an operator counts as an application, since operators' commands show every part. */
  public boolean isLimited() {
    return isLimited;
  }

  /**
   * It goes by the request alone, so it tells nothing of the record. It speaks only for this copy,
   * since an earlier one may have been saved under other rights.
   */
  public @Nullable Failure refusalOf(Request request) {
    if (!isLimited || request.hasCancel()) {
      return null;
    }
    if (isDenied) {
      return DENIED;
    }
    for (Update update : request.getCommit().getUpdatesList()) {
      for (Part part : update.getPartsList()) {
        if (!covers(write, part.getDatabase())) {
          return mayNot("write", part.getDatabase());
        }
      }
      Failure refusal = refusalOfEvents(update.getEventsList());
      if (refusal != null) {
        return refusal;
      }
    }
    if (request.getPatch().getDeletesAll() && !hidden.isEmpty()) {
      return mayNot("read, and so may not delete,", hidden.get(0));
    }
    // Whether any operation succeeds depends on the value, and so tells of it.
    for (Part part : request.getPatch().getPartsList()) {
      if (!mayRead(part.getDatabase())) {
        return mayNot("read, and so may not patch,", part.getDatabase());
      } else if (!covers(write, part.getDatabase())
          && !Operations.onlyTest(request.getPatch(), part.getDatabase()::equals)) {
        return mayNot("write", part.getDatabase());
      }
    }
    Failure refusal = refusalOfEvents(request.getPatch().getEventsList());
    if (refusal == null) {
      refusal = refusalOfWaits(RequestForms.waitedForBy(request));
    }
    return refusal == null ? refusalOfWaits(request.getThenWaitsForList()) : refusal;
  }

  public @Nullable Failure refusalToWrite(String database) {
    return covers(write, database) ? null : mayNot("write", database);
  }

  boolean mayRead(String database) {
    return !isLimited || (!isDenied && covers(read, database));
  }

  /** The listed databases that it may not read, in the same order on every node. */
  List<String> hidden() {
    return hidden;
  }

  private @Nullable Failure refusalOfEvents(List<Event> events) {
    for (Event event : events) {
      if (!covers(write, event.getDatabase())) {
        return mayNot("write", event.getDatabase());
      }
    }
    return null;
  }

  /** A wait shows whether the entity has updates for that database. */
  private @Nullable Failure refusalOfWaits(List<String> databases) {
    for (String database : databases) {
      if (!mayRead(database) && !covers(write, database)) {
        return mayNot("read or write, and so may not wait for,", database);
      }
    }
    return null;
  }

  private static boolean covers(Set<String> databases, String database) {
    return databases.contains(database) || databases.contains(ANY);
  }

  private static Failure mayNot(String verb, String database) {
    return Failures.ofThisCopy(
        Code.FORBIDDEN,
        "Your certificate may not %s '%s'. An operator can allow it with `fencepost access set`."
            .formatted(verb, database));
  }
}
