package io.fencepost.node.placement;

import io.fencepost.core.state.Restored;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.targets.DatabaseSpec;
import java.util.List;

/**
 * Changes the charter's list of databases, or throws a {@link Refusal}. As with all {@link
 * NodeChanges}, one that the charter already holds leaves it as it is.
 */
public final class DatabaseChanges {
  private DatabaseChanges() {}

  /** It only works the next charter out, so a command may use it to hear of a refusal early. */
  public static Charter grant(Charter charter, PlacementChange change) {
    if (charter.getDatabasesList().stream()
        .anyMatch(it -> it.getRestoreStage() == Database.RestoreStage.DRILL)) {
      throw new Refusal("%s", Restored.DRILL.getDetail());
    }
    Charter next =
        switch (change.getWishCase()) {
          case ADD_DATABASE -> add(charter, change.getAddDatabase());
          case REPLACE_DATABASE -> replace(charter, afterAnyImport(change.getReplaceDatabase()));
          case REMOVE_DATABASE -> remove(charter, change.getRemoveDatabase());
          default -> throw new IllegalArgumentException("The wish is not about a database");
        };
    try {
      List<String> known = charter.getDatabasesList().stream().map(Database::getAddress).toList();
      next.getDatabasesList().stream()
          .filter(database -> !known.contains(database.getAddress()))
          .forEach(DatabaseSpec::checkedAsNew);
      Charters.checkDatabasesAfter(charter.getDatabasesList(), next.getDatabasesList());
      next.getDatabasesList().stream()
          .filter(database -> hasOtherRows(charter, database))
          .forEach(database -> DatabaseSpec.checkOwnsItsRows(database, next.getDatabasesList()));
    } catch (IllegalArgumentException wrong) {
      throw new Refusal("%s", String.valueOf(wrong.getMessage()));
    }
    return next;
  }

  /** Two that an earlier version let share a table must still be able to close, and to go. */
  private static boolean hasOtherRows(Charter before, Database database) {
    int index = indexOf(before, database);
    return index < 0
        || !DatabaseSpec.mappedTables(before.getDatabases(index))
            .equals(DatabaseSpec.mappedTables(database));
  }

  /** The end of an import also ends the doubts that an override has raised. */
  private static Database afterAnyImport(Database wish) {
    return wish.getImporting() ? wish : wish.toBuilder().clearOverriddenThrough().build();
  }

  private static Charter add(Charter charter, Database wish) {
    int highestId = charter.getLastRemovedDatabase();
    for (Database listed : charter.getDatabasesList()) {
      if (isAsWished(listed, wish)) {
        return charter;
      } else if (listed.getName().equals(wish.getName())) {
        throw new Refusal(
            "A database is already called %s. Choose another name, or change that one with `fencepost database set`.",
            listed.getName());
      }
      highestId = Math.max(highestId, listed.getId());
    }
    int id = highestId + 1;
    Charter.Builder next = nextList(charter);
    next.getFormerFencesBuilderList().stream()
        .filter(it -> wish.getImporting() && it.getPlacesList().equals(DatabaseSpec.fences(wish)))
        .forEach(it -> it.setHeir(id));
    return next.addDatabases(wish.toBuilder().setId(id).setChangedIn(next.getDatabasesVersion()))
        .build();
  }

  private static Charter replace(Charter charter, Database wish) {
    int index = indexOf(charter, wish);
    if (index < 0) {
      throw new Refusal("The database has been removed. See `fencepost database list`.");
    }
    Database listed = charter.getDatabases(index);
    if (isAsWished(listed, wish) && wish.getTokensAbove() <= listed.getTokensAbove()) {
      return charter;
    } else if (!listed.getName().equals(wish.getName())) {
      throw new Refusal("A database keeps its name, since applications go by it.");
    } else if (HistoryEvents.goTo(listed) && listed.getClosed() && !wish.getClosed()) {
      throw new Refusal(
          "%s lacks every update since its removal began, so it cannot go on as the history. Finish `fencepost database remove %s`, and add it anew.",
          listed.getName(), listed.getName());
    }
    checkUnchanged(listed, wish);
    Charter.Builder next = nextList(charter);
    Database.Builder changed = wish.toBuilder().setCopiesGeneration(copiesGeneration(listed, wish));
    return next.setDatabases(index, changed.setChangedIn(next.getDatabasesVersion())).build();
  }

  private static int copiesGeneration(Database listed, Database wish) {
    boolean begins =
        DatabaseSpec.keepsTokenCopies(wish.getJdbc())
            && !DatabaseSpec.keepsTokenCopies(listed.getJdbc());
    return listed.getCopiesGeneration() + (begins ? 1 : 0);
  }

  private static Charter remove(Charter charter, Database wish) {
    int index = indexOf(charter, wish);
    if (index < 0) {
      return charter;
    }
    checkUnchanged(charter.getDatabases(index), wish);
    Charter.Builder next = nextList(charter);
    List<String> places = DatabaseSpec.fences(charter.getDatabases(index));
    next.addFormerFencesBuilder().setDatabase(wish.getId()).setHeir(wish.getId());
    next.getFormerFencesBuilderList().stream()
        .filter(it -> it.getHeir() == wish.getId())
        .forEach(it -> it.clearPlaces().addAllPlaces(places));
    return next.removeDatabases(index)
        .setLastRemovedDatabase(Math.max(charter.getLastRemovedDatabase(), wish.getId()))
        .build();
  }

  private static void checkUnchanged(Database listed, Database seen) {
    if (listed.getChangedIn() != seen.getChangedIn()) {
      throw new Refusal(
          "Another command has changed %s meanwhile. See `fencepost database describe %s`, and try again.",
          listed.getName(), listed.getName());
    }
  }

  private static boolean isAsWished(Database listed, Database wish) {
    return listed.equals(
        wish.toBuilder()
            .setId(listed.getId())
            .setChangedIn(listed.getChangedIn())
            .setTokensAbove(listed.getTokensAbove())
            .setTakenBack(listed.getTakenBack())
            .setCopiesGeneration(listed.getCopiesGeneration())
            .build());
  }

  private static int indexOf(Charter charter, Database database) {
    List<Integer> ids = charter.getDatabasesList().stream().map(Database::getId).toList();
    return ids.indexOf(database.getId());
  }

  private static Charter.Builder nextList(Charter charter) {
    return charter.toBuilder().setDatabasesVersion(charter.getDatabasesVersion() + 1);
  }
}
