package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import io.fencepost.core.rights.PartFilter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.RowWait;
import io.fencepost.protocol.Update;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One entity's requests in front of the locks, and what has been heard of its rows. */
final class HeldEntity {
  /**
   * What is to become of one request.
   *
   * @param awaited it waits while there are any
   * @param unseen the databases that it would go ahead without
   */
  record Prospect(@Nullable Failure refusal, List<Adopter> awaited, List<Database> unseen) {}

  final String key;

  /** In order of arrival. */
  final List<Call> calls = new ArrayList<>(1);

  final Set<Adopter> asked = new HashSet<>();
  final Map<Adopter, Adoption> heard = new HashMap<>();
  Timers.@Nullable Timer patience;

  /** Since when each row has been waited for, be it in an earlier reign. */
  final Map<Adopter, Long> sinceMillis = new LinkedHashMap<>();

  HeldEntity(String key) {
    this.key = key;
  }

  /** Only the waits that a database is to blame for. */
  List<RowWait> waitsAt(long nowMillis) {
    List<RowWait> waits = new ArrayList<>();
    sinceMillis.forEach(
        (adopter, since) -> {
          if (adopter.owesRow(key) || adopter.isAway()) {
            RowWait.Builder wait = RowWait.newBuilder().setDatabase(adopter.database().getId());
            waits.add(wait.setWaitedMs((int) (nowMillis - since)).build());
          }
        });
    return waits;
  }

  Prospect prospectOf(Call call, PartFilter filter, List<Adopter> adopters) {
    List<Adopter> awaited = new ArrayList<>();
    List<Database> unseen = new ArrayList<>();
    for (Adopter adopter : adopters) {
      Adoption adoption = heard.get(adopter);
      boolean needed = needs(call, filter, adopter.database());
      if (adoption == null && (needed || !adopter.isAway())) {
        awaited.add(adopter);
      } else if (adoption != null && adoption.leavesPartUnknown() && needed) {
        Failure why =
            call.request().hasCommit()
                ? Outcomes.TOO_OLD
                : refusal(adopter.database(), adoption, filter);
        return new Prospect(why, List.of(), List.of());
      } else if (adoption == null || adoption.leavesPartUnknown()) {
        unseen.add(adopter.database());
      }
    }
    return new Prospect(null, awaited, unseen);
  }

  /** A patch that demands a new entity asks whether any database has a row. */
  private static boolean needs(Call call, PartFilter filter, Database database) {
    Request request = call.request();
    if (HistoryEvents.goTo(database)) {
      // Every update names it, and none has a part there.
      return !request.hasRead();
    }
    if (request.hasCommit()) {
      return request.getCommit().getUpdatesList().stream()
          .anyMatch(it -> names(it, database.getName()));
    }
    Patch patch = request.getPatch();
    return (!request.getAllowUnknownParts() && filter.shows(database.getName()))
        || patch.getDeletesAll()
        || (patch.hasIfVersion() && patch.getIfVersion() == 0)
        || call.patchedDatabases().contains(database.getName());
  }

  private static boolean names(Update update, String database) {
    return update.getPartsList().stream().anyMatch(it -> it.getDatabase().equals(database))
        || update.getEventsList().stream().anyMatch(it -> it.getDatabase().equals(database));
  }

  private static Failure refusal(Database database, Adoption adoption, PartFilter filter) {
    boolean needsRepair =
        adoption.kind() == Adoption.Kind.UNFIT && !adoption.equals(Adoption.UNREADABLE);
    return Failures.busy(
        "'%s' is being imported, and this entity's row has to be adopted first. %s%s"
            .formatted(
                database.getName(),
                filter.shows(database.getName()) ? adoption.why() : "",
                needsRepair ? " Repair the row there." : ""));
  }
}
